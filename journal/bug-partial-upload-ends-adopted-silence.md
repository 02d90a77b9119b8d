# A partial upload ended an adopted silence

- **Found by** an independent tester (a model). Two of twelve hours made a small store's day exact.
- **Cause.** One transaction ended it, and pooled cells gave no usual hours to compare with.
- **Fix.** Adopted silence stays until control totals, a closure or a clearing.
- **Cost.** A whole upload alone no longer ends it.
- **Test.** `gateway.TestPartialUploadEndsNoAdoptedSilence`
