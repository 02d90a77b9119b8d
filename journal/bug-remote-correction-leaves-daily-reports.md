# A corrected import from another machine left a window of gaps

- **Found by** an independent tester (a model).
- **Symptom.** After 65 or more rejected returns with dateless ids, the corrected import succeeded without a warning and 31 days stayed gaps.
- **Cause.** Their reports exceeded `maxReportCount` and became daily reports, whose ids a remote caller cannot list.
- **Fix.** Under `--no-id-check`, and for JSON Lines, such an id depends only on the day's receipts, so the corrected import computes and resolves it. A remote import also warns of a remaining gap.
- **Cost.** One more request while reports exist. A corrected file with further receipts on that day gets only the warning.
- **Test.** `importer.TestRemoteCorrectionEndsDailyReports`, `TestRemoteCorrectionEndsTheGapsOfManyRejectedReturns`
