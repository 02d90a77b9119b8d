# With every disk full, a sign-out stayed only in memory

**Found by** an independent tester (a model), in [the fix for full disks](full-disk-refuses-sessions.md).

**Symptom.** With all aggregators' disks full, a sign-out or an alias took effect, and was never saved once there was space. After a restart, the session or the revoked user's token worked again.

**Cause.** That fix kept every entry that it could not save, also a refused write. Callers then found the entry and did not write it again, and nothing retried the save.

**Fix.** A write is applied only where it is saved. A replica keeps in memory only what it has read from a peer, and retries the save at each repair round.

**Test.** `userdata.TestEntriesOfAFullDiskAreSavedLaterOrNotReadable`.
