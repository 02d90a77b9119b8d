# An import's mark named the day of sale of one live return

**Found by** an independent tester (a model), before the release of that mark.

**Symptom.** A part of today was imported without totals. Hours later a till posted one return, and the next hourly version marked its sale's day as unverified while the refund was still withheld.

**Cause.** The gateway followed every refund that was dated on an unverified imported day, not only the import's.

**Fix.** It follows a refund only if its id is derived, or if it is dated no later than the last import's mark.

**What remains.** The log does not say which JSON lines an import has sent. A till's backlog from before the import is still followed, and an imported JSON refund that is dated in the future is not.

**Tests.** `importer.TestImportsMarkDoesNotNameTheSaleOfALaterReturn`, and `importer.TestUnverifiedRefundOfAFastClockMakesItsSalesDayUnverified`, which is marked as a known bug.
