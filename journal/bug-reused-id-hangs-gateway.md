# Gateway: reused id hangs gateway

- **Found by** an independent tester (a model). A return with the id of a deleted, cancelled sale hung the gateway.
- **Cause.** The undo of the old cancellation copied the return, so it never ended the recursion.
- **Fix.** The old void no longer applies, and links are updated in one pass, without recursion.
- **Cost.** None.
- **Test.** `internal/gateway`: TestReturnWithTheIDOfADeletedCancelledSale.
