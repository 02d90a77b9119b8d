# A replayed void meets the next owner of a wrapped id

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With ids that wrap every 7 days, a takeover made `rejected_transactions` gaps of two exact days.
- **Cause.** The replay began between a void and its sale, so the void waited. The id's next owner then made it "dated over 10 minutes before" its original, at any distance.
- **Fix.** A later transaction is not the void's original if it is over a window and a day later, or if the void's day is settled, so that the lost gateway had no gap for it. The void then keeps waiting, and hides no amount.
  The age alone was not enough: a void can follow its sale by a window, and so precede the next owner by two days.
  The age also needs an adoption: without one, such a void is misdated, and `TestLaterOwnerOfItsIDResolvesNoReplayedRejection` requires its gap.
- **A second case** showed in 8 of 600 random histories. An old disk has a void and has deleted its sale, and a replay brings the id's next owner before that sale, which is then a `conflict`.
  A relay's conflict that the lost gateway had judged, on a settled day, now counts as a duplicate.
- **A third case** showed in the tester's comparison of two stores: a void whose original had been deleted meets it again, over a window earlier. On a settled day, no waiting void is a gap now.
- **Test.** `gateway.TestReplayedVoidIsNoGapBesideAnOriginalThatWasDeleted`, `gateway.TestReplayedVoidIsNoGapBesideALaterOwnerOfItsOriginalID`, `recovery.TestRandomTakeoversChangeNoExactDay`.
