# A range of removed conflicts rejected the valid lines of a late lane

- **Found by** an independent tester (a model), by reading. A Go test confirmed it.
- **Symptom.** Past 65,536 removed conflicts, a late lane's line with a free id was rejected as a `conflict`.
- **Cause.** The overflow keeps one time range for all ids whose hashes share 16 bits. [The rule for repeated conflicts](repeated-delivery-saves-a-conflict.md) took a match for proof.
- **Fix.** A range decides only with other evidence: the id's own list of conflicts is full, or the origin's cursor covers a relay's repeated line. Any other match is saved, and its day is unverified.
- **Cost.** Past that limit, a real conflict that its origin delivers after its copy, and after the deletion of the id's owner, is saved too, under that flag.
- **Test.** `gateway.TestLateLineInAConflictRangeOfOtherIDsIsSavedAndFlagged`
