# A rush hour was taken for watched copies

**Found by** an independent tester (a model), before the release.

**Symptom.** A watched lane without seconds and a posting lane each had 300 different receipts in 45 minutes, at three prices. Every day was unverified.

**Cause.** Chance was measured by shifts of 2 to 51 minutes, most of which left the rush.

**Fix.** Shifts of 2 to 4 minutes, towards the side with more posted receipts, give a second estimate, and the larger counts.

**Rejected.** The near shifts alone often find no pair in a quiet store, where one chance pair would then flag the day.

**Test.** `gateway.TestPairsOfARushHourAreCopiesOnlyIfBothSourcesHaveTheSameReceipts`.
