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

**Test.** `recovery.TestRandomFailoversEndNoDoubtWithoutEvidence` mixes the failover faults with misdated and malformed lines, delayed copies, conflicts, reused ids,
imports, closes, clearings and lane deletions. It found two false flags of mine after a clean takeover: silent days before the replay became `missing_lane` once silence applied to relays,
and a resolved rejection of the replay's first day returned if the adoption came a day after the replay. Writing it showed that an offline clearing was in no copy,
so a takeover would have left that day exact. Two other alarms were the model's: a copy in the very second of its origin's claim, and equal amounts that made old totals agree.
Its 20 default seeds fail when any one of these is removed: the confirmation times (7 seeds), the mark of other sources (1), the outboxes' doubts (2), the unverified mark of an import (5), and the adopted rejection gaps (4).
