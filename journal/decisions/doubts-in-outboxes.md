# Outboxes keep the gateway's doubts

**Problem.** A takeover ended the gaps of rejections and of control totals, and forgot an offline import. The adoption assumed that a replay
reproduces every gap, but closes, reported receipts and imports are in no outbox.

**Rule.** Only its evidence or a clearing ends a doubt. An adopted gap of a rejection or a mismatch needs totals that can verify its day.
Each reply to a lane has the days in doubt as an opaque string. The outbox saves it and returns it with each batch, so a successor has it before any claim counts.

| Option | Result |
|---|---|
| Keep closes in the outbox | It misses direct closes and refused imports, and revives totals that a loss must discard. |
| Copy only unacked doubts | Smaller, but a loss of the central disks and of the gateway would then drop the rest. |
| Order copies by time | A safety rule would use a clock, and two active gateways have no order. |
| A version vector of processes | It works, but a disk needs only to recognize its own string: the last one received and sent for each lane, in the cursor's record. |
| Merge a copy on arrival | A relay usually reaches a successor before an aggregator does, so a rejection that was resolved seconds before the takeover came back. |
| Merge at the claim (chosen) | Nothing leaves the store before the claim, and the adopted version supersedes the copies of its epoch up to itself. |

**Costs.** A rejection that is unresolved at a takeover needs its correction and totals. A copy from an earlier epoch, as of a till that was off, can bring an ended gap back.
While two gateways are active, each inherits the other's rejections, which then need totals too. An outbox writes once for each change of the days.
