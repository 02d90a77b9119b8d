# Long shopper ids made tills wait

- **Found by** an independent tester (a model).
- **Symptom.** Behind 96 sales with numeric ids of 1 MB, a one-line request waited 9.2 s. Now 0.1 s.
- **Cause.** `shopper` had no limit, and regular expressions ran on it under the gateway's lock.
- **Fix.** A limit of 1,024 bytes. That alone would allow the same bytes in more lines, so the patterns also skip ids
  over 64 bytes.
- **Cost.** A sale with a longer id is rejected as `invalid`.
- **Test.** `server.TestTransactionIsAcceptedAtEachLimitAndRejectedPastIt`
