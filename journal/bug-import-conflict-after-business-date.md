# Import: conflict after business date

- **Found by** an independent tester (a model). After `business_date` was added, receipts that were never recorded were
  conflicts for good.
- **Cause.** An id matched before a number and time did, and nothing gave a free id.
- **Fix.** A match needs the time. If the id's holder is another receipt of the import, the new one gets an id with its
  time of day, and originals are found by business day.
- **Cost.** None.
- **Test.** `internal/importer`: TestAddedBusinessDateRecordsReceiptsWhoseIDIsTaken.
