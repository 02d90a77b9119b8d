# POSLog: an unsigned item reward raised the sale

- **Found by** an independent tester (a model).
- **Symptom.** Without a total, 10.00 less a reward of 2.00 was recorded as 12.00.
- **Cause.** A reward kept its sign, since a positive one reverses a reward on a return.
- **Fix.** A sale whose item rewards sum to a positive amount is rejected unless a total confirms it, as positive coupons are in CSV.
- **Cost.** That rejection.
- **Test.** `importer.TestPositivePOSLogItemRewardNeedsATotal`
