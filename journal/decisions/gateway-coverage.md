# No lost sale without a gap

## Problem

Several answers said `complete` and lacked sales. Each path on which a gateway rejects, evicts or forgets a sale was then read for the same fault.
The restore paths are in gateway-restore.md.

| Path | Fault | Rule |
|---|---|---|
| `future_time` | The gap was on the gateway's day, and a clock correction evicted the entry. | Both days are gaps, since either clock may be wrong. The entry stays while its own day is in the window. |
| Till outage | Traded days were pruned after 28, which ended the flagging. A store with under 4 traded days, or on a new disk, was never flagged. Clearing a holiday made that weekday a closure. | Gaps are derived at each run from all traded days, adopted ones included. |
| One old receipt | It would move `recording_since` back, and turn the days up to the first start into zeros. | Silent days before the first start are gaps. |
| History of a deleted day | Assumed to be a repeat. A second lane's file was lost silently. | A gap, unless the refused ids' hashes sum to the deleted ones'. That takes 8 bytes a day; a filter of ids would take kilobytes. |
| A malformed line | The parser stopped before `time`, so today became the gap. | It reads on. |
| Log scans | Damage that appeared after the start was skipped without an error, and a sector that became readable again would turn a replayed sale into a duplicate. | A scan fails on new damage, and lost ranges stay lost. |
| A panic of the group's leader | The other batches had a nil error. | A batch starts with an error, which only a commit replaces. |

## Clocks

Following the aggregator's clock always would let one wrong aggregator close days early, or stall a third of the stores. Never following it lets a first start that is a week fast
publish a week as released. So a gateway follows it only backward, and only before its first ack.

## Flags that time a sale

A late sale used to list its day as withheld at once, and the new version gave its arrival time. Flags now change at runs. That exposed a second fault: ending a gap at
ingest would show the day as complete until the run. So gaps end at runs too, or together with the listing of the late days.

## Not solved

- Two silent days in a store that has traded for under four still count as zeros, until the silence reaches a week. Control totals are the exact answer.
- A receipt from a till whose clock was reset is a gap on its claimed day only. Its true day is unknown.
- A backup looks current if the lost gateway sent no version after it. Detecting that needs a message per sale, which privacy forbids.
