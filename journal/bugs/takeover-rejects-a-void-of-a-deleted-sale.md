# A takeover rejects an acked void of a deleted sale

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A void with lines names a sale of two windows before, and is acked as a refund. A clean takeover makes both days gaps. 0.5.0 passes.
- **Cause.** The replay brings the deleted sale back, so `checkDistantOriginal` rejects the void.
- **Fix.** The replay repeats the [absence of the sale](takeover-applies-a-void-of-a-deleted-sale.md), so the void stays a return of its own lines, whichever of the two is replayed first.
- **Not built.** Treating every original beyond the window as absent. The void would have to move to a later owner of the id that another lane delivers.
- **Test.** `gateway.TestTakeoverRejectsNoAckedVoidOfADeletedSale`, `gateway.TestEachSuccessorKeepsTheOwnLinesOfAVoidOfADeletedSale`.
