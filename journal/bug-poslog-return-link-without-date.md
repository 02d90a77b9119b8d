# POSLog: an unreadable return link was dropped silently

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** The refund was booked on its own day, and nothing said so.
- **Cause.** The error of the link's id was discarded.
- **Fix.** An unreadable date rejects the return. A link without a lane, number or date names no receipt, so the return stays unlinked, and the report counts it.
- **Cost.** None.
- **Test.** `importer.TestPOSLogReturnLinkWithoutAReadableDate`
