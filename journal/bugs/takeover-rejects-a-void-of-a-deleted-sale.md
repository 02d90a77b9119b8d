# A takeover rejects an acked void of a deleted sale (open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A void with lines names a sale of two windows before, and is acked as a refund. A clean takeover makes both days gaps. 0.5.0 passes.
- **Cause.** The replay brings the deleted sale back, so `checkDistantOriginal` rejects the void.
- **Proposed fix.** Treat an original beyond the window as absent for a void with lines, in `checkVoid` and in package `link`, so that the verdict does not depend on retention. The void must then still move to a later owner of the id that another lane delivers. That would also replace the mark of a [resolved void](resolved-void-of-a-distant-original-refunds-twice.md). Nothing was built, for lack of time.
- **Test.** Marked: `gateway.TestTakeoverRejectsNoAckedVoidOfADeletedSale`.
