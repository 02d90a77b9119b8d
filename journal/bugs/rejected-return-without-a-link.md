# A rejected return without a readable link left its sale's day exact

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** An imported return had an unquoted comma, or `########` as its original's date. Its own day was a gap, and its sale's day was exact with 0 of 1,000 refund cents.

**Cause.** Only a void could lack its original. An unreadable date gave an id of 1970, which matched nothing. A row that was rejected for its shopper or its totals dropped even a readable link.

**Fix.** Each rejected row gives its link, by the rule for [unreadable refunds](../decisions/days-of-unreadable-refunds.md).

**Tests.** `importer.TestRejectedRowFlagsTheDaysThatItCanRefund`, `importer.TestTotalsOfACorrectedReturnEndTheGapsOfItsWindow`.
