# Gateway: voided receipt parts stall tills

- **Found by** an independent tester (a model). One batch with many parts of a voided receipt stalled every till.
- **Cause.** Each arriving part read all earlier ones.
- **Fix.** Links are updated once a commit.
- **Cost.** A commit that touches such a receipt still reads each of its parts once.
- **Test.** `internal/gateway`: TestVoidOfManyPartsTakesLinearTime.
