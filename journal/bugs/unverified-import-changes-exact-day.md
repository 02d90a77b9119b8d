# An import without evidence changed exact earlier days

**Found by** an independent tester (a model).

**Symptom.** Tuesday's export was read in the wrong unit. Monday then had refunds of 1,200,000 against sales of 40,000 cents, and was exact.

**Cause.** An import marked only the days of its own receipts, and Monday's totals do not count later returns.

**Fix.** The gateway notes the days that a marked day's refunds change. They are unverified for as long as that day is, or differs.

**Tests.** `importer.TestUnverifiedRefundMakesItsSalesDayUnverified`.
