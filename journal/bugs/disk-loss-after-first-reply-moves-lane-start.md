# A disk loss just after a relay's first reply moved the start of its lane

- **Found by** `storesum bench store-failover --faults 30 --seed 7103`, [once](../decisions/cost-of-the-fixes-of-0.6.0.md), whose logs were not kept. With `--latency-samples 0 --dir`, it recurred in one of five runs at `cf888080`, on loaded cores.
- **Symptom.** The store's first day kept the gaps `missing_lane`, `gateway_replaced` and `second_gateway`. Nothing was lost or doubled. The last two only follow from the first: a takeover's gaps end when every lane has covered the day.
- **Cause.** That seed's first fault wipes a relay, 0.2 s after the installation.
  1. A new outbox dates the start of its coverage by its wall clock, and marks it as unchecked until a gateway replies.
  2. The peer observes that coverage every 100 ms, and the watermark recorded it every 250 ms. The wiped relay took the mark from the peer, whatever the watermark had.
  3. The new process's clock was behind the gateway's, as a manual clock is whenever the benchmark advances the gateway first. So it moved the unchecked start to its own, from 00:00 to 12:19:30.
  4. The peer's next wipe passed that start on, so in the end neither lane covered the morning.

  The logs show the start of 12:19:30 and its spread. The order within those 0.2 s is inferred from the code, and the test reproduces it.
- **Fix.** The watermark gets the checked coverage before each claim. A relay whose watermark has a checked start ignores the mark in its peer's observation.
- **Wrong guess.** The first report named only the takeover's gaps, which suggested a race between two gateways. The saved output had cut off the gap that mattered.
- **Rejected.** Taking the watermark's mark whenever its start equals the saved one. An empty outbox that starts at the same manual time would then count as checked.
- **What remains.** After a reboot there is no watermark. A disk that is lost within 100 ms of the first reply, together with a wrong clock, then still flags the time before the restart.
- **Test.** `relay.TestDiskLossJustAfterTheFirstReplyKeepsTheCheckedStart`
