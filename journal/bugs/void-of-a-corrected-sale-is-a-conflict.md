# The void of a corrected sale was a conflict

- **Found by** an independent tester (a model), before the release, as a regression of [another fix](void-of-a-malformed-reuse-voids-the-first-sale.md).
- **Symptom.** A sale with a malformed time was corrected under its id. After a takeover, its void was a `conflict`, and the day was flagged.
- **Cause.** Both relays delivered the malformed line. At the second delivery its id had an owner, its own correction, so it counted as a reuse.
- **Fix.** The checkpoint has the confirmation time of each malformed line whose id had no owner. A line of that id with no later confirmation is no conflict.
- **Considered and rejected.** Removing the conflict when a duplicate of the owner resolves the entry: after a true reuse, the peer's copy of the owner would do that, and the void would refund the wrong sale. Comparing with the owner's time: a sale precedes the confirmation in both cases.
- **Cost.** A checkpoint for each batch with such a new line, and up to 16,384 times in it for the length of a replay.
- **Second fix.** A correction through another lane that has no copy of the malformed line can be replayed first, and the log lacks the owner's confirmation time. [The outboxes now keep that verdict](../decisions/outboxes-keep-verdicts.md). Only a first delivery sets it, since a replay can also bring a true reuse before its owner.
- **Tests.** `gateway.TestSecondDeliveryOfAMalformedLineIsNoConflictOfItsCorrection`, `gateway.TestReplayOfACorrectionBeforeItsMalformedLineIsNoConflict`
