# A whole day of watched copies at one price was exact

**Found by** an independent tester (a model), before the release.

**Symptom.** A till posted all 2,520 receipts of a watched journal without seconds, at one price. Two of five days were exact with twice their sales.

**Cause.** A watched receipt was a pair if any posted one had its minute and amount. At three a minute nearly all are, at any shift.

**Fix.** Pairs are one to one: each key gives the smaller of its two counts.

**Test.** `gateway.TestPairsOfARushHourAreCopiesOnlyIfBothSourcesHaveTheSameReceipts`.
