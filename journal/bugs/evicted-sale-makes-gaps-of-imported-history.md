# An expired rejection of a sale makes gaps of history that is imported later

- **Found by** an independent tester (a model), on real processes. A regression of 2441ae1d3, never released.
- **Symptom.** With no fault, a store rejects one malformed sale. After the entry has expired, ten earlier days are imported with agreeing totals. All are `rejected_transactions`.
- **Cause.** `listLostRefundDays` took each evicted entry for a possible refund, although its type is known at the eviction.
- **Fix.** `RefundFreeDays` has the evicted days of which no entry awaited an original, and they hold no late sale. A takeover or damage removes a day from it. Waiting voids have `EvictedVoids`.
- **Failed attempt.** The tester's proposal, a set of the days that can have a refund. It was written and dropped before any run: 0.5.0's file has evicted days without that set, and their refunds would flag nothing.
- **Cost.** A day that 0.5.0 evicted, or that a successor adopts, still flags such an import until its own totals agree. The file `rejected` gains the optional `refund_free_days`.
- **Test.** `gateway.TestImportedHistoryIsAGapOnlyBeforeAPossibleEvictedRefund`
