# A replay ended the caveat of a return whose sale was deleted

- **Found by** a developer (a model), with an independent tester's random restores on real processes. A gateway on an empty disk booked a return on its own day, with a caveat. An older disk was then restored, and deleted the sale before the return's day was replayed. The sale's day became exact without the return's 736 cents. Commit 2bed0dd does the same.
- **Cause.** `endAdoptedUnlinkedCaveats` took each replayed day for correct, although its return could no longer be linked. The caveat shrank to the sale's day, and a query over a caveat's whole range is exact.
- **Fix.** The range is shortened only as far as the last day with an unlinked refund whose sale may be of a deleted day in that range.
- **Cost.** Those days' refunds by sale date stay inexact, even if that refund names a sale that never existed. No format changed.
- **Test.** `gateway.TestReplayOfAReturnWhoseSaleIsDeletedKeepsTheAdoptedCaveat`
