# A lowered correction window hid lost refunds and late sales

- **Found by** a reviewer (a model), by reading the code. On real processes, lowering `correction_window_days` from 30 to 7 made a day exact that lacked a lost refund. In a unit test, the gap after a restore of both tiers omitted a day with lost late sales.
- **Cause.** Those ranges used the current window, but the lost transactions had been accepted under the earlier one.
- **Fix.** The checkpoint's optional `windows` field keeps the largest lowered window and the last date to which it applies.
- **Cost.** A loss up to a day after the change has the longer range.
- **Open.** A disk that never had the larger window, or whose checkpoint is lost, cannot know it. The catalog or the summary would have to carry that history, which was not tried.
- **Test.** `gateway.TestLoweredWindowKeepsTheCaveatOfALostReturn`, `gateway.TestLoweredWindowHidesNoLostLateSales`, `gateway.TestLossAfterALoweredWindowHasTheShorterCaveat`. `gateway.TestWindowThatIsLoweredBeforeAGatewayIsReplacedHidesNoLostReturn` is expected to fail.
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
