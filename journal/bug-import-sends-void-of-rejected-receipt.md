# Import: sends void of rejected receipt

- **Found by** an independent tester (a model). The void of a rejected receipt waited at the gateway, and cancelled
  another sale after the mapping was corrected.
- **Cause.** The importer sent it.
- **Fix.** A void or return of a rejected receipt is rejected too.
- **Cost.** Its day is a gap until the original is corrected.
- **Test.** `internal/importer`: TestVoidOfARejectedReceiptIsWithheld.
