# Import: original time after midnight

- **Found by** an independent tester (a model). Beside `business_date`, a void of a sale at 00:30 cancelled the next
  day's receipt.
- **Cause.** The calendar date of `original_date` was taken as its business date.
- **Fix.** A time is converted to its business day. Midnight is a plain date only if the column has no other time.
- **Cost.** One more pass over a file whose originals are at midnight.
- **Test.** `internal/importer`: TestOriginalTimeAfterMidnightNamesItsBusinessDay.
