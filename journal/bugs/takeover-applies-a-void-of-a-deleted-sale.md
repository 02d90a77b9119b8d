# A takeover applies a void that had lacked its deleted sale

- **Found by** an independent tester (a model), by comparing a pair with takeovers against a store without faults.
- **Symptom.** A void without lines that arrives after its sale's deletion has no effect. A replay has both, so a takeover adds the refund to an exact day. The new figure is the tills'.
- **Fixed.** If the sale's day or the void's is settled, and the replay changes it, it is [flagged](../decisions/replay-changes-no-settled-day.md). A void that is over a window and a day late is never applied.
- **What that left.** A void that is under a day past the window revises no sale's day. While its own day was not settled, the balance took it for a void that the lost gateway had not released. A late return moved off its own exact day in 2 of 600 random histories.
- **Second fix.** The absence of the original is a [shared verdict](../decisions/outboxes-keep-resolutions-and-deletions.md), with the time up to which the gateway had deleted. A first guess was that such a verdict needs a withdrawal when another lane delivers the sale; that time makes it unnecessary.
- **Still open,** in the marked `gateway.TestReplayAppliesNoVoidOfADeletedSale`: an outbox without the verdict: after a gateway of 0.5.0, a new admin token, a gateway that had not claimed since its start, or about 200 later verdicts. The void then adds the tills' refund, and the return moves to its sale's day, unless [it precedes the upgrade](unnoted-window-edit-moves-refunds.md).
- **Test.** `gateway.TestTakeoverAppliesNoVoidThatHadLackedItsDeletedSale`, `gateway.TestVoidThatOvertakesASaleBesideADeletionTakesEffect`, `recovery.TestTakeoverMovesNoReturnThatHadLackedItsDeletedSale`. Two fifths of the histories of `recovery.TestRandomTakeoversChangeNoExactDay` now have late voids.
