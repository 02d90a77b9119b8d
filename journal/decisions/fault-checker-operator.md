# The doubts profile in long runs

## Problem

The [doubts profile](fault-checker-doubts.md) had run with at most 110 faults. With 150, a run lasts 160 to 180 days, and two of three seeds failed at 3825d738.
Both had passed once at f0f84a76, so the first guess was a regression, from the bound of raw retention or the verdicts in outboxes. That guess was wrong.

## Causes

All were in the checker's model. No `answer` check failed.

| Alarm | Cause | Change |
|---|---|---|
| `control_total_mismatch` and `gateway_replaced` on the first 37 to 40 days, after their right totals (seeds 3101 and 3103) | A takeover came over 96 days after days that were still unverified. The outboxes no longer had them, so each difference was the whole total. The manual of 0.5.0 says that totals alone make such days gaps. The `gateway_replaced` days fit the operator's repeated imports, which wait for evidence on the new disk. A run without so late a takeover passes. | If the right totals of a day that old differ, the operator replays the journal, as the manual says. A difference on a later day, or after the replay, still fails. |
| That replay had conflicts (3201, 3204) | The till reuses ids after the window, which only a lane may deliver. | The operator resubmits those ids with `id_suffix`. Any other rejection fails. |
| `rejected_transactions` on up to 16 days, with an empty rejected list (3201, 3103) | Since 6e506993, a gateway that knows only the days of rejections assumes that each can be a refund of a sale on an earlier one. Clearing the later day then leaves the earlier ones gaps. | The operator clears such a day, only if it had a rejection, as had a cleared day of the window after it. The manual now names this case. |
| An open day lacked 11 sales, and was not in `withholding` (3208) | The takeover preceded the store's first delivery. The answer was `partial`, and the day becomes `before_recording` when it ends. | That day is exempt in a partial answer, at a paired store that has recorded nothing. |
| A misdated line made a gap of the day before its own (3213) | Its relay's manual clock was 11 hours slow, while the gateway was down. A relay on a system clock adds its monotonic clock to the gateway's last time, so it would have had the right day. That is from the code, and was not run. | A misdated line waits for an hour in which the slow clock shows the same day. |

The first two changes add a procedure, and keep the requirement. The next two accept outcomes that failed before, and the last omits an input.

## The alarm of seed 3223

In seed 3223, `unverified` failed at the store that clears its gaps. After a clone was fenced, 14 to 18 February were flagged, and then verified without new totals of their own.

They had been replayed and closed with totals just before, after an old disk. The clone reported its dates, 4 to 11 March, and the totals from 19 February on agreed.
`flagPossiblyLost` makes only the reported dates unproven, and has not changed since f0f84a76. So the gateway ended the flags on the later days' evidence, while the checker requires each day's own.
No check of figures failed, including that of an unflagged day's refunds by sale date. The first guess was that the checker's model is too strict. That guess was wrong.

In this history the five days lacked nothing. The last of the 704 transactions that are dated on them or name one of theirs is of 25 February, before the old disk, the replay and the clone.
The workload's sales are at most 3 days late, and its returns name sales of the last 8 days. But the clone had adopted the central state before it was fenced, and such a clone
[omits the day of a late refund](../bugs/fenced-clone-omits-a-late-refund.md) that it recorded before the adoption. With one dated 16 February, that day would be wrong without a flag.
So the product is wrong, and the checker is unchanged. A fix of the report alone would leave this alarm.

## Not changed in the product

- Totals could be compared with the adopted cells where a disk has no transaction of a day. Cells have no `transaction_count`, and [no sum proves a day](../../docs/internals/gateway-recovery.md). This was not tried.
- After a takeover, a lost rejection of a sale and one of a refund give the successor the same days, so it flags both. In seed 3201 the rule also reached days after the last takeover.
  The likely source is a relay that returned to an old disk and sent the gateway's own earlier doubts back. Ignoring the doubts of the gateway's own epoch might spare those days. This was not tried.

## Runs

Each had `--faults 150`. After the first three, up to three ran at a time on 9 cores of a busy machine. The numbers of alarms and changes are those of the rows above.

| Product | Changes | Seed and flags | Faults | Answers | Result |
|---|---|---|---|---|---|
| 3825d738 | 0 | 3101 `--doubts` | 174 | 86,603 | Alarm 1 |
| 3825d738 | 0 | 3102 `--doubts` | 167 | 64,211 | Passed |
| 3825d738 | 0 | 3103 `--doubts` | 171 | 96,015 | Alarm 1 |
| fe279dbb | 0 | 3201 `--doubts` | 172 | 87,173 | Alarm 3 |
| fe279dbb | 0 | 3202 `--repair --sites --pair` | 153 | 32,157 | Passed |
| fe279dbb | 0 | 3203 `--slow-nodes --repair` | 178 | 72,447 | Passed |
| fe279dbb | 1 | 3101 `--doubts` | 173 | 40,948 | Passed, without a replay |
| fe279dbb | 1 | 3103 `--doubts` | 167 | 112,746 | Alarm 3 |
| fe279dbb | 1 | 3201 `--doubts` | 166 | 97,395 | Alarms 2 and 3 |
| 1f328eed | 1 and 3 | 3204 `--doubts` | 169 | 52,201 | Alarm 2 |
| 1f328eed | 1 and 3 | 3205 `--doubts` | 168 | 48,340 | Passed |
| 1f328eed | 1 and 3 | 3206 `--sites --repair --slow-nodes --pair` | 158 | 27,355 | Passed |
| 90b703a1 | 1 to 3 | 3207 `--doubts` | 173 | 66,597 | Passed |
| 90b703a1 | 1 to 3 | 3208 `--doubts` | 175 | 78,925 | Alarm 4. Its replay ended every gap. Its history passes `recheck` with change 4. |
| 90b703a1 | 1 to 3 | 3209 `--doubts` | 170 | 38,410 | Passed |
| 192ec480 | 1 to 3 | 3210 `--doubts` | 162 | 60,261 | Passed |
| 192ec480 | 1 to 3 | 3211 `--doubts --repair` | 164 | 79,828 | Passed |
| 192ec480 | 1 to 3 | 3212 `--doubts --sites` | 167 | 42,735 | Passed |
| 8d794223 | 1 to 4 | 3213 `--doubts` | 163 | 60,161 | Alarm 5. Its replay ended every gap. |
| 8d794223 | 1 to 4 | 3214 `--doubts --slow-nodes` | 185 | 134,934 | Passed, with a replay |
| 8d794223 | 1 to 4 | 3215 `--doubts` | 160 | 78,630 | Passed |
| 520b33e3 | 1 to 4 | 3216 `--doubts` | 160 | 77,895 | Passed |
| 520b33e3 | 1 to 4 | 3217 `--doubts --repair` | 166 | 104,090 | Passed |
| 520b33e3 | 1 to 4 | 3218 `--sites --slow-nodes --repair --pair` | 158 | 35,053 | Passed |
| 520b33e3 | 1 to 5 | 3219 `--doubts` | 167 | 54,935 | Passed |
| 520b33e3 | 1 to 5 | 3220 `--doubts` | 161 | 47,612 | Passed, with a replay |
| 520b33e3 | 1 to 5 | 3221 `--doubts --sites` | 169 | 25,234 | Passed |
| 7b6b9980 | 1 to 5 | 3222 `--doubts` | 173 | 37,599 | Passed, with a replay |
| 7b6b9980 | 1 to 5 | 3223 `--doubts --repair` | 177 | 75,866 | [Its own alarm](#the-alarm-of-seed-3223). Its replay ended every gap. |

From 192ec480 on, the product also had [the fix of a range's end](../bugs/closed-store-delays-end-of-range.md).

## Runs after the rule of late originals

Each had `--faults 150`. Four ran at a time on 9 cores, at a load average of about 120. The checker was that of 7625b6e0. A failed settle skips the final comparison of totals, and a false gap keeps the final query from being complete.

| Product | Seed and flags | Faults | Answers | Result |
|---|---|---|---|---|
| 7625b6e0 | 6301 `--doubts` | 167 | 89,304 | [False gaps](../bugs/clearing-leaves-a-late-lanes-day-a-gap.md) on 5 days, and [a flag that the model lacks](../bugs/checker-lacks-the-windows-before-a-withheld-day.md) |
| 7625b6e0 | 6302 | 154 | 31,244 | Passed |
| 7625b6e0 | 6303 `--doubts` | 164 | 113,763 | False gaps on 7 days |
| 7625b6e0 | 6304 | 168 | 35,486 | Passed |
| 7625b6e0 | 6305 `--doubts` | 167 | 63,305 | False gaps on 19 days |
| 7625b6e0 | 6306 | 154 | 31,714 | Passed |
| 7625b6e0 | 6307 `--doubts` | 173 | 68,974 | A false gap on 1 day |
| 7625b6e0 | 6308 | 165 | 30,945 | Passed |
| 7625b6e0 | 6309 `--doubts` | 167 | 43,524 | `progress`. The operator has 20 s to close every flagged day, here over 120, and two attempts ran out of time. The gateway kept answering. That each close took about 0.2 s is inferred from its clearings. |
| 7625b6e0 | 6310 | 156 | 35,053 | Passed |
| 7625b6e0 | 6311 `--doubts` | 166 | 65,763 | Passed |
| f8fc0fdc | 6312 | 152 | 42,465 | Passed |
| f8fc0fdc | 6313 `--doubts` | 164 | 109,289 | A false gap on 1 day. Three more days waited for the `transaction_count` of 30 March, whose totals have none. That is the bug of `gateway.TestAmountsEndTheGapOfALostReportedReturn`. |
| f8fc0fdc | 6314 | 152 | 41,861 | Passed |
| The parent of 2441ae1d | 6305 `--doubts`, as a control | 175 | | Passed |

Each false gap was in the gateway's `cleared_refund_days`. Only seed 6203 was traced version by version.
`TestPromisesHoldUnderFaults` passed twice, at 7625b6e0 and 3f5223c6, with 200 and 206 faults.

## Earlier results of the manual

| Command | Faults | Answers checked | Violations | Undecided cells |
|---|---|---|---|---|
| 12 runs with seeds from 9201 and mixed flags; commit 40b5cc97 | 2,144 | | 1, in seed 9233: an `UNALLOCATED_REPLAY` caveat without a modelled cause, and no wrong figure | |
| 14 runs with seeds from 9101 and mixed flags; commit e90a318b. [The journal](independent-check.md) has these, and the runs of an independent recorder. | 2,606 | 499,419 | In 5 runs: 3 from the checker's model, a cancelled sale that counted as refunded, and a late sale that a cleared day lacked for one version | 0 |
| `local --sites --slow-nodes --repair --seed 1041 --runs 6 --parallel 2 --faults 200`; commit 6c7a0af5 | 1,260 | 346,536 | 2, in seed 1044: an emptied node behind a 2 Mbit/s link was not ready in 40 s, and the checker's model allowed too few unverified days | 0 |
| `local --sites --slow-nodes --repair --seed 1031 --runs 6 --parallel 3 --faults 200` | 1,247 | 300,854 | 1, from the checker, which did not know the caveat of a weekly rest (seed 1034) | 0 |
| `local --sites --slow-nodes --repair --seed 1021 --runs 6 --parallel 3 --faults 200` | 1,305 | 294,589 | 0 | 0 |

## Summary of the runs for 0.6.0

Each was `local --faults 150`, with three or four at a time on 9 shared cores. Most had `--doubts`, and some `--repair`, `--sites` or `--slow-nodes`.
[Runs](#runs) lists each. Of the [earlier commits' runs](checking-unverified-days.md#runs-of-earlier-commits), only one cut the power of separate machines.

| Commits | Runs | Faults | Answers checked | Failed runs |
|---|---|---|---|---|
| 7625b6e0 and f8fc0fdc | 14 | 2,269 | 802,690 | 6 of the 7 with `--doubts`: 5 from an [open bug](../bugs/clearing-leaves-a-late-lanes-day-a-gap.md), a false gap, and 1 from a timeout of the checker's operator. One also had a flag that [the model lacks](../bugs/checker-lacks-the-windows-before-a-withheld-day.md). No figure was wrong. |
| 520b33e3 and 7b6b9980 | 8 | 1,331 | 458,284 | 1, from an [open bug](../bugs/fenced-clone-omits-a-late-refund.md): a flag ended on the totals of later days. No figure was wrong. |
| 90b703a1 to 8d794223 | 9 | 1,519 | 640,481 | 2, from the checker's model of a first day and of a slow relay clock |
| 3825d738 to 1f328eed | 12 | 2,016 | 817,591 | 6, from gaps and conflicts whose documented remedy the checker's operator lacked |
