# A restore reused the number of a lost revision

- **Found by** the fault checker, which was then [made to accept it](../decisions/fault-checker-doubts.md).
- **Symptom.** A repair had committed revision 18, and after a restore `cluster recover` signed another 18. A client caches the store ids and the catalog by that number.
- **Cause.** The aggregators raise the revision by themselves, and no backup or output directory need have their last one.
- **Fix.** A recovery with a backup, or without a quorum's record, takes the Unix time in milliseconds, as that of a chain that began unsigned already did. The checker is strict again.
- **Cost.** Revisions have 13 digits after a restore.
- **Test.** `cases.TestRestoreReusesNoLostRevision`.

`cluster recover --catalog` with every aggregator stopped takes the same path. It was run on real processes in five variants, with a preceding repair, a later edit and installed bundles, and each gave the right total and kept the placement.
