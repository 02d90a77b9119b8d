# A zeroed and a sparse start of a journal are confused (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** After another file's truncation, the zeroed first line of a new journal makes no gap. A sparse file that a mirror installs, after renaming the old one to a backup, makes a false gap.
- **Cause.** Both starts have the same bytes. `HasTruncation` [holds for the whole directory](zeroed-start-of-a-journal-made-no-gap.md), and [a rename](zeroed-start-after-a-rename-made-no-gap.md) is no evidence of a truncation.
- **Not fixed.** No change was tried. A mark for each name would make a gap of a sparse file's copies under other names. The mirror's listing equals that of a rotation and a power loss.
- **Test,** expected to fail. `watch.TestZeroedStartBesideATruncatedJournalIsAGap`, `watch.TestSparseStartAtAMirrorWithBackupsIsNoGap`.
