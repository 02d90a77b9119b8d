# Import: history counted the first live day twice

- **Found by** an independent tester (a model).
- **Symptom.** A till had sent the last 95 of 200 receipts under its own ids, and the import added them again.
- **Cause.** Only a match of most of a lane's day refused an import.
- **Fix.** With equal seconds, 3 successive amounts or a tenth of the day do. Without seconds, 10 successive amounts do.
- **Cost.** Lanes that look alike need `--no-id-check` sooner.
- **Test.** `importer.TestHistoryThatOverlapsLiveSalesIsRefused`
- **Second tester.** 24 busy lanes with 6 prices matched a tenth of a day by chance. The matches 17 seconds later now measure that chance (`TestBusyLanesAreNoRepeatsOfEachOther`).
