# An import's mark named the day of sale of one live return

**Found by** an independent tester (a model), before the release of that mark.

**Symptom.** A part of today was imported without totals. Hours later a till posted one return, and the next hourly version marked its sale's day as unverified while the refund was still withheld.

**Cause.** The gateway followed every refund that was dated on an unverified imported day, not only the import's.

**Fix.** The import's mark has the times of its refunds, and the gateway follows only records with those times. The records that give a void its effect or link a return later have the same time, so the log needs no mark.

**Failed attempt.** Following each refund with a derived id, or dated no later than the mark. A till's backlog was followed, and an imported JSON refund or any void from a fast clock was not.

**Not chosen.** A mark in the log: its flags are all taken, and derived records would have to inherit it.

**Tests.** `importer.TestImportsMarkDoesNotNameTheSaleOfALaterReturn`, `importer.TestImportsMarkDoesNotNameTheSaleOfABacklogReturn`, `importer.TestUnverifiedRefundOfAFastClockMakesItsSalesDayUnverified`, `importer.TestUnverifiedVoidOfAFastClockMakesItsSalesDayUnverified`.
