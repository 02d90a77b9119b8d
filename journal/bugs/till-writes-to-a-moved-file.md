# A till's writes to a file that had been moved away were lost

**Found by** a reading of the watcher's code (a model).

**Symptom.** Not seen on a running store. After a rotation out of the pattern that does not make the till reopen its file, later receipts were never read, and the lane still claimed their time.

**Cause.** The handle was closed once the moved file had been idle for 5 s.

**Fix.** It stays open until it has been idle for a day or is deleted, within a share of the open files. A restart [opens it again](restart-forgets-a-moved-journal.md).

**Tests.** `watch.TestTillMayGoOnWritingToAFileThatIsMovedAway`.
