# A relay's refill turns the void of an unknown id into gaps of two windows

- **Found by** an independent tester (a model), on real processes. It was a regression: 0.5.0 passes.
- **Symptom.** A void without lines names an unknown id, and is resolved or expires. Days later a relay restarts on an empty directory. 8 of 18 days become `rejected_transactions` gaps, which only a clearing ends.
- **Cause.** A repeated void that lacks its original is listed again, since it must keep waiting. The new entry was taken for a first, late delivery, whose original may be on any deleted day.
- **Fix.** A rejected line of a replay or a copy reports no deleted original if its origin's cursor covers its confirmation. This disk made that check at the first delivery.
- **Rejected.** Counting the repeated void as a duplicate. That would also change which voids wait for an original, and the gaps do not need it.
- **Cost.** None known. The void still returns to the rejected list, where it is no gap.
- **Test.** `gateway.TestRepeatedVoidOfAnUnknownIDMakesNoGap`
