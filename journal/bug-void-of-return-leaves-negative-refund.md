# Gateway: void of return leaves negative refund

- **Found by** an independent tester (a model). Voiding a return whose sale was deleted left its refund on one day, and
  a negative one on another.
- **Cause.** Without the sale's record, the reversal was booked as unlinked.
- **Fix.** It is booked on the sale's day, which its own record has.
- **Cost.** None.
- **Test.** `internal/gateway`: TestVoidOfAReturnOutlivesItsSale.
