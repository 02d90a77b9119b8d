# Gateway: void of adopted transaction

- **Found by** an independent tester (a model). After a restore, a void with lines refunded an adopted return again, and
  control totals hid the loss of one without.
- **Cause.** A void of an unknown id was taken to have no original, although the adopted cells may hold it.
- **Fix.** The void waits, and its day and the unreplayed days of the window before it are gaps until the original is
  replayed. Control totals do not end them.
- **Cost.** One such void can make up to a window of days partial, until its original's day is replayed or they are
  cleared.
- **Test.** `internal/gateway`: TestVoidOfAnAdoptedTransactionIsAGapUntilItsDayIsReplayed.
