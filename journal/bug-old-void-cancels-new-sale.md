# Gateway: old void cancels new sale

- **Found by** an independent tester (a model). A sale that reused a deleted sale's id was cancelled by that sale's
  void, or its own void subtracted the old sale's return.
- **Cause.** Voids and returns matched by id alone.
- **Fix.** A void applies only to a transaction dated at most 10 minutes after it, and a return of a deleted sale to no
  other. A reuse that is dated before the old void is a conflict.
- **Cost.** None.
- **Test.** `internal/gateway`: TestOldVoidIgnoresAReusedID.
