# Import: a nearby receipt ended the gap of a missing one

- **Found by** the ledger test, in 7 of 27,000 runs.
- **Symptom.** A day became exact without a rejected receipt: after a refund with its number within a minute, or, for a first or last row
  without a number, after an export with more receipts on that day.
- **Cause.** A minute was allowed for lost seconds even if both times had them, and a row without a number was known only by its neighbors.
- **Fix.** The minute applies only beside a whole-minute time. A row with a time needs a receipt at that time.
- **Failed attempt.** A hash of the row's minute still matched its neighbor in 2 of those runs.
- **Cost.** A deleted row that had its own time needs a resolution.
- **Test.** `internal/importer`: TestRefundWithinAMinuteDoesNotEndItsPaymentsGap, TestRowWithoutANumberNeedsAReceiptAtItsTime.
