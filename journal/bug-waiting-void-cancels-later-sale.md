# Gateway: waiting void cancels later sale

- **Found by** an independent tester (a model). The void of a rejected receipt waited, and cancelled a sale of 10 hours
  later that got its id.
- **Cause.** A void matched by id alone.
- **Fix.** A void that is dated over 10 minutes before its original stays rejected, and both days are gaps.
- **Cost.** A void from a till whose clock is that far behind its sale's must be corrected.
- **Test.** `internal/gateway`: TestVoidNeverCancelsALaterSale.
