# A refused overwrite fails an outbox (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading. A simulated disk that answers each write with `ENOSPC` confirms it. No real copy-on-write file system was tried.
- **Symptom.** The commit of a staged line fails although its space is allocated, so a relay exits, and a till must open its outbox again. The line is not confirmed.
- **Cause.** A receiver can have a staged line, so its sequence number cannot be taken back.
- **Considered, not built.** Keeping the line staged until there is space. A line whose `Append` has failed would then always count later, and an outbox without a peer could deliver no batch that ends with it. A restart drops the line, and delivers the rest.
- **Test.** `outbox.TestRefusedOverwriteDoesNotFailTheOutbox`, expected to fail.
- **Second reading.** A second developer (a model) found no proof here that a fix is impossible. A failed line can already count later, through a receiver, and a batch could end before the staged lines. But `ErrFull` from `Commit` tells its callers that the entries are durable, so keeping them staged needs another error in each of them, and in `CommitBefore`. That was not built, and no code was run.
