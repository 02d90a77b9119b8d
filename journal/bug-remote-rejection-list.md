# The remote list of rejections had ids, times and quoted values

- **Found by** an independent tester (a model).
- **Symptom.** 7 of 7 planted values left the store, an e-mail address among them.
- **Cause.** The handler blanked selected fields, and the reply to a resubmission none.
- **Fix.** A remote caller gets a type that has only the sequence, code and days.
- **Cost.** A remote program no longer gets ids or messages.
- **Test.** `server.TestOnlyALocalCallerGetsTheContentOfRejections`
