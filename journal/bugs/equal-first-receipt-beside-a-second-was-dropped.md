# An equal first receipt was dropped if the other lane had a second

**Found by** an independent tester (a model). [The first fix](equal-first-receipts-of-two-lanes-dropped-one.md) was incomplete.

**Symptom.** Two lanes began with one number, minute and total, and one had already written its second receipt. The day had 24,715 of 25,015 cents, and was flagged.

**Cause.** The exception covered only a lane's only receipt.

**Fix.** It covers one match with a lane's first minute. An export that repeats that receipt would repeat the later ones too.

**Open.** If both files arrive over 15 minutes late with one receipt each, one is still dropped and the day is flagged. That input equals a renamed lane's export, so saving both would count a repeat twice without a flag. Keeping the receipt pending was not tried.

**Tests.** `watch.TestEqualFirstReceiptBesideALaneWithTwoMakesNoGap`, and the marked `TestEqualFirstReceiptsThatArriveLateMakeNoGap`.
