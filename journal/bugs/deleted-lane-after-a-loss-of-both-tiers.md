# A deleted lane's days are exact after a loss of both tiers

Found by the store model, and open: `store.TestLossOfBothTiersFlagsTheDaysOfADeletedLane`.

A new gateway beside empty aggregators takes the remaining lanes' replay for whole days. The catalog records that a lane was removed, but not when.

| Attempt | Result |
|---|---|
| At a first start, mark each day that expected a removed lane as outside the lanes | The test still failed. I did not trace why; that mark seems to flag only days that a loss has already made unverified. |
| Make those days `missing_lane` gaps | Not built. A new store whose lanes were edited before its first start would get two correction windows of gaps. |

The rule that only control totals restore exactness without a current copy ends it, and comes with [the mirror](../decisions/gateway-mirror.md).
