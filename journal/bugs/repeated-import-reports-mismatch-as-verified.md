# A repeated remote import reported a mismatch as verified

**Found by** an independent tester (a model), in a fix for 0.6.0.

**Symptom.** From the fifth run of `import --totals` in a day, totals that differed gave exit status 0 and "agrees with its totals".

**Cause.** The new [limit on remote comparisons](../decisions/remote-comparisons.md) returned the last verdict without `differing_fields`. The importer, also that of 0.5.0, reads only that list.

**Fix.** A mismatch that is not compared lists every field of its totals. Teaching only the new importer the flag would have left older programs wrong.

**Tests.** `gateway.TestEveryRemoteRepeatOfAMismatchListsItsField`.
