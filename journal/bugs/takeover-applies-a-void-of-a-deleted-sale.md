# A takeover applies a void that had lacked its deleted sale

Open, in part.

- **Found by** an independent tester (a model), by comparing a pair with takeovers against a store without faults.
- **Symptom.** A void without lines that arrives after its sale's deletion has no effect. A replay has both, so a takeover adds the refund to an exact day. The new figure is the tills'.
- **Fixed.** If the sale's day or the void's is settled, and the replay changes it, it is [flagged](../decisions/replay-changes-no-settled-day.md). A void that is over a window and a day late is never applied.
- **Open.** A void that is under a day past the window revises no sale's day. While its own day is not settled, the balance takes it for a void that the lost gateway had not released.
  A late return can move off its own exact day too: in 2 of the last 600 random histories, both after a lowered window. By their traces, its sale's day was the first revisable one, or was flagged and never compared.
- **Options, not built.** A mark for each void without an original would flag the takeovers of every store that voids receipts of other stores. A shared verdict for each would work, but must be withdrawn when another lane delivers the sale, and verdicts are never removed.
- **Test.** `gateway.TestTakeoverAppliesNoVoidThatHadLackedItsDeletedSale` and `recovery.TestTakeoverMovesNoReturnThatHadLackedItsDeletedSale`, marked.
