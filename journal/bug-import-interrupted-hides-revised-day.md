# Import: an interruption left the day of an unsent void's sale exact

- **Found by** an independent tester (a model), by reading the code.
- **Cause.** A long import reported only the days of its unsent transactions, not those of their originals.
- **Fix.** It finds and reports those days as it does for a rejected return.
- **Cost.** An import of several batches lists the gateway's receipts for originals whose ids have no date.
- **Test.** `importer.TestInterruptedImportMakesAGapOfTheDayThatAnUnsentVoidRevises`
