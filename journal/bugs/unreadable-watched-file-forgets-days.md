# A file that stayed unreadable flagged only its last two days

**Found by** an independent tester (a model).

**Symptom.** A till tore one POSLog transaction and appended for three more days. The first day had 0 of 20,000 cents, and was exact.

**Cause.** Each read replaced the marks of an unreadable file by "now" and "a day ago", and a truncation dropped them.

**Fix.** A file's record keeps the period from its first failure on, on disk, and each day of it becomes a gap ([rule](../decisions/watched-file-state.md)).

**Failed attempts.** Once a torn record was rejected alone, its gap took the days of its neighbors. With none before it, a tear that was two days old flagged the wrong days; the random histories showed it. A record without a time now also flags the period in which the file was cut.

**Tests.** `watch.TestUnreadableFileFlagsEachDaySinceItsFirstFailure`, `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
