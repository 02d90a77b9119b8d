# The void of a cleared conflict refunded another sale

- **Found by** an independent tester (a model).
- **Symptom.** A till reused the id of a sale of 50,000 cents. The conflict's day was cleared, its void arrived, and the first sale was refunded on an exact day.
- **Cause.** A void knew of a conflict only from the rejected list, which a clearing, a resolution and an eviction shorten.
- **Fix.** Each removal keeps the conflict's time under its id's hash, until the id's first owner is deleted.
- **Cost.** A later void of the first owner is a conflict too, and must be sent as a return. The list keeps 65,536 ids, and forgets further ones.
- **Test.** `gateway.TestVoidOfARemovedConflictIsAConflict`
