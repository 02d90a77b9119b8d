# A refused close recorded half of a watched receipt

**Found by** an independent tester (a model). It was new since 0.5.0.

**Symptom.** One till closed today through the relay and got 409, while another lane paused for over 5 s inside a receipt. The relay saved the half, and the whole receipt was then a `conflict`: 30,400 cents for 40,000, on a flagged day.

**Cause.** `Watcher.FlushDay` took each close for the assertion that the tills had ended the day, before the gateway had checked the date.

**Fix.** A close of a day that has not ended by the relay's clock changes nothing in the watcher, and goes straight to the gateway. The peer's watcher has the same check. Asking the gateway first was not chosen, since an accepted close must follow the receipts.

**Cost.** If the relay's clock is behind the gateway's, a close in that interval does not wait. The day is then `missing_lane` until its last receipts are saved.

**Tests.** `watch.TestCloseOfADayThatHasNotEndedCutsNoReceipt`. `TestCloseWaitsForTheLastReceipts` closed a day that had not ended, and now advances the clock first.
