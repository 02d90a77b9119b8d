# Flags and late postings after a takeover

## Two cases that the benchmark had avoided

- A void that reached the gateway before its sale was reported as rejected, although it was kept and took effect. Lanes have no order, so a lane's is now accepted.
- A version from the first grace period lists the previous day as open. A takeover made that day a gap that no outbox covers, and `queueUnbookedRefunds` could choose it, which joined it to later days.
  It now chooses no day before the recording, and such a day has evidence once the first recorded one has. A first day that the lanes cover only in part still needs control totals.

## Late postings

A trace of 80 faults had 5 of 5 days with postings, and pending corrections of up to 1,900 baskets. A correction has no shoppers, so it needs new ones on its own day, and a takeover after closing time has none.

| Change | Reason |
|---|---|
| A sale of an hour without a cell is folded with its shopper, into the day total. | No adopted cell can hold it, if the day has no day cell or posting. |
| A version lists a lost reserve until its correction leaves. | A second takeover lost the proof of its shoppers. |

They were not measured apart. A day with a day cell, or a cancellation in the reserve's hour, can still post late. Counting baskets proves no shoppers, since thousands are anonymous.

Two more changes followed, also not measured apart. A day cell with only refunds no longer stops the first rule, and no correction leaves in mid-replay, where it used up the reserve.
On an idle machine, 27 of 34 days still have a posting, and 3% to 8% of the baskets move. Under overload it was 13 of 14 days and 14%. We found two causes, by reading one run's checkpoint and the rules:

- A simulated day has about 20 faults, at every hour. So most days have a takeover between their last shoppers and their close, and that correction can only leave with the next day's shoppers.
- The benchmark's clock runs 1,800 times as fast as a real one, so a busy gateway's manual clock falls behind the tills. `recorded_through` then jumps to the end of the day, and after a takeover
  every later sale of that day is a correction: 14,927 baskets in that checkpoint. A store has this only if a till's clock is over an hour's end ahead at a release.

The end of the latest sale's hour would be a tighter bound, and would disclose that hour. Bounding a correction's shoppers by the log's, less the cells' baskets, could release the large ones on their own day. Neither was built.

An open takeover day with unreleased refunds keeps the days of their sales unverified until it closes. Correcting those days at once would release fewer than `k` returners of an open day, and the
balance cannot tell that day's refunds from misdated ones of closed days. So the flag stays. The demo, whose check failed at some times of day, now closes that day first.

## One copy

A fault lasts 1.75 s on average and the next follows after 0.3 s, so a second copy is impossible for about 85% of the time. The report now counts the sales between faults apart.
On an idle machine, 76% to 81% of all sales have one copy, and 12% to 28% of those between faults, while a returning relay catches up. That count includes the last day, which has no fault.

## Histories

The seeds 600000 to 609999 had four violations, two of them wrong answers.

| Seed | Cause | Rule now |
|---|---|---|
| 509233, 600566 | Totals omitted an offline till, whose late sales then equalled the lost ones, in 600566 even in cents. We had thought that no rule could see this; the order of arrival does. | Totals that precede a live transaction of an unproven day are no evidence. |
| 609987 | The only flagged day that could take a remainder preceded the reversible day to which it belonged. | That reversible day is flagged. |
| 604872 | Log damage in the first grace period made a gap of the day before the recording. | Suspect days start with the recording. |
| 608219 | The test's model missed that a gateway adopts its own cells while offline. | The model dates that adoption at the start. A first correction allowed flags on any replay before the next sync, which was looser than needed. |
| 209884 | An old disk had a return without its void, and refunded it again. | A released day's refunds rise only once the later days are proven. It stays unverified, since an unsent return gives the same balance. |
| Failovers 2076, 2144, 2350, 2422, 2462 | Log damage flagged settled days that were beyond the outboxes' reach. | A settled day is no suspect, and its partial log shows no new sale. |
| 504176 | A shuffled replay gave a conflict's suffix to the other sale. That id still had the void of its deleted owner, so it was refused. | The id is free if the void means a replayed original of the same sent id. |
| 800032 | A rebuild in the first grace period listed the day before the first, which the test's operator could not name. | None. The operator now closes that day. |
| 813368 | An old disk had a part of a group whose late sales came after the backup. | None: the cells exceed its log, as they would that of an offline clone with an unsent sale. The model allows the gap on such groups. |
| 301464 | Both checkpoints were lost, and with them the sums of a day's deleted sales. | None: the flag has a cause. The log had 9 sales and the cells 10, which one deleted sale explains as well as two deleted and one unsent. The model now allows it on exactly the partly deleted days. A third copy of those sums in the log was rejected by reading: after a later adoption it is outdated, and would count sales twice. |
