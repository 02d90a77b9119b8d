# A refused overwrite fails an outbox

- **Found by** an author of the fixes of 0.6.0 (a model), by reading. A simulated disk that answers each write with `ENOSPC` confirms it. No real copy-on-write file system was tried.
- **Symptom.** The commit of a staged line fails although its space is allocated, so a relay exits, and a till must open its outbox again. The line is not confirmed.
- **Cause.** A receiver can have a staged line, so its sequence number cannot be taken back.
- **Considered, not built.** Keeping the line staged until there is space. A line whose `Append` has failed would then always count later, and an outbox without a peer could deliver no batch that ends with it. A restart drops the line, and delivers the rest.
- **Test.** `outbox.TestRefusedOverwriteDoesNotFailTheOutbox`.
- **Second reading.** A second developer (a model) found no proof here that a fix is impossible. A failed line can already count later, through a receiver, and a batch could end before the staged lines. But `ErrFull` from `Commit` tells its callers that the entries are durable, so keeping them staged needs another error in each of them, and in `CommitBefore`. That was not built, and no code was run.
- **Failed attempt.** A third developer (a model) kept the line staged, with a new error from `Commit` and `CommitBefore`. The marked test passed. But the disk also refuses the undo of the failed commit, so the log takes no more commits until it is opened again. An earlier confirmed line was then not delivered, even after space was freed, whereas today's reopening delivers it. So the change only hid the failure that causes the restart, and was not kept. A fix needs a log that repeats its undo, and batches that end before the staged lines.
- **Fix.** The log repeats its undo before each write. The line stays staged, and its `Append` returns `ErrFull`; it counts once there is space, and a till's repeat is a duplicate. A batch ends before it, and claims nothing. A refused overwrite of the header postpones the deletion. No caller took `ErrFull` for durable entries, so no new error was needed.
