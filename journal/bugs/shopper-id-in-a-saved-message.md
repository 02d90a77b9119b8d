# A shopper id was saved in plain text

- **Found by** an independent tester (a model).
- **Symptom.** A till swapped `time` and `shopper`, and the file of rejections had the id.
- **Cause.** The errors for `time` and `type` quoted the value, and the gateway saves them.
- **Fix.** No error for a line quotes a value. Ids of transactions are still saved, since corrections need them. Earlier entries stay until they are resolved.
- **Test.** `pos.TestNoErrorQuotesAValue`
