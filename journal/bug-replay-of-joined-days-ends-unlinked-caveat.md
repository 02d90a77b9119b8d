# A replay of joined days ends a caveat without moving the refund (fixed later)

- **Found by** a developer (a model), with an independent tester's random restores on real processes. A gateway on an empty disk booked returns of days 1 and 2 on another day, with a caveat, and days 0 and 3 had a late posting. After a second disk loss, a whole replay and control totals, days 1 and 2 were exact without refunds of 317 and 753 cents. The sum over all days was right. Commit 2bed0dd does the same, with the default window.
- **Cause.** `moveRefundsToSaleDays` sums the errors of joined days, so a refund on the wrong one of them is no error, and their `UNLINKED_RETURNS` caveat ends. Only the first and last of them are reported as posted late.
- **Not fixed.** The adopted cells do not show which amounts were posted, so the error of each day is unknown. Keeping the caveat on all joined days would make correct days inexact for good.
- **Test.** `gateway.TestReplayOfJoinedDaysKeepsTheCaveatOfAnUnmovedRefund`, expected to fail
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
