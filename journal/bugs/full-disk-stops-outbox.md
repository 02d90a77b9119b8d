# An outbox that filled its disk never opened again

- **Found by** an independent tester (a model).
- **Symptom.** 96% of the file system held delivered sales, yet every `OpenOutbox` failed, and a relay exited at each start. Confirmed sales of 893,000 cents stayed undelivered until someone freed other space.
- **Cause.** `Open` had to commit a state record before it delivered, and a deletion had to commit one before it deleted.
- **Fix.** A deletion is recorded in the header file, which is overwritten in place. A commit of entries that meets a full disk deletes delivered segments and retries. A commit without entries stays staged, and the delivery goes on under the previous incarnation, so it frees the space itself.
- **Tried and rejected.** A reserve file, which the tester suggested: another process can take its space between the removal and the commit, and an outbox that is already stuck has none. Rolling back staged entries: the peer may have them, so their sequence numbers cannot be reused. That case still needs a reopen.
- **Cost.** At first, new sales displaced any delivered ones. That [lost sales](full-disk-deletes-replay.md), so the deletion now stays within the retention and the size limit.
- **Test.** `outbox.TestFullDiskStrandsNoLineAndEndsWithTheDelivery`, `outbox.TestPowerLossOnAFullDiskClaimsNoDeletedLine`
