# Import: a rejected return leaves its sale's day complete

- **Found by** an independent tester (a model). In POSLog, JSON Lines and under `receipt_scope: store`, the day was exact without its refunds.
- **Cause.** Rejections lost their links, and the day came only from a date in the id. CSV rows with an unknown type or no number lost them too.
- **Fix.** Every reader keeps the links, and an undated id is looked up in the import and at the gateway.
- **Cost.** One more listing of up to a correction window. A remote caller makes that window a gap. A sale with an undated id that is imported after the rejection still gets no gap. No stored format changed.
- **Test.** `internal/importer`: TestRejectedReturnMakesItsSalesDayAGap, TestRemoteImportMakesTheWindowOfARejectedReturnAGap.
