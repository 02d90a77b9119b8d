# Import: clears uncorrected gap

- **Found by** an independent tester (a model). The next export cleared the gap of a receipt that it lacked.
- **Cause.** The same path, the same minute or the same number counted as a correction.
- **Fix.** A report's id names its evidence: the receipt by lane, number and time; or its neighbors and the day's
  receipt count; or a hash of the file's rows. The receipt's own id is not reported, since the gateway would resolve it
  for any namesake.
- **Cost.** Reported ids have a new format; the earlier ones are read. Some rejections need `POST /v1/rejected/resolve`.
- **Test.** `internal/importer`: TestOtherReceiptsDoNotResolveARejection, TestRefundDoesNotResolveItsRejectedPayment,
  TestOneReceiptDoesNotResolveThousandsOfRejections.
