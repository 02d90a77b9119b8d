# A lane that took the name of another counted twice

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** Lanes 1 and 2 became 2 and 3 in a month-to-date export. A flagged day had 90,000 of 60,000 cents, so its totals could not end the gap.

**Cause.** A match with a saved receipt was ignored if the read had that one's id too. The id had become another receipt's.

**Fix.** The read must have the id at the saved time. A refund that names an id of both receipts flags their day.

**Cost.** None beyond the gap of a rename.

**Tests.** `watch.TestLaneWithTheFormerNameOfAnotherSavesNoReceiptAgain`, and the step "export under another lane" of the random histories.
