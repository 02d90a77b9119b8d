# Import: reset till clock

- **Found by** an independent tester (a model). Receipts dated 1970 stopped the import; those dated 2000 or 2072 left
  their true day complete.
- **Cause.** Any date after `opened` was taken as true.
- **Fix.** Future dates, and periods over a year before the import's latest, are rejected, and make their neighbors'
  days gaps.
- **Cost.** History with a pause of over a year needs two commands.
- **Test.** `internal/importer`: TestReceiptsOfAResetClockMakeTheirNeighborsDayAGap.
