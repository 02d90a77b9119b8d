# The sales of a fenced gateway count only after a replay (open)

- **Found by** the developers (models), and repeated by an independent tester (a model). With two gateways for one store,
  the fenced one's sales are missing, even after it becomes the only one. Their days are gaps.
- **Cause.** Its sales cannot be told from those in the adopted cells without their ids, which may not leave the store.
- **Considered, not built.** Adding both sums counts twice whatever a till sent to both. Refusing sales while fenced does
  not help a gateway that is offline, and so does not know that it is fenced.
- **Why no rule passes the test.** If the fenced disk's 40 sales were also among the active one's 60, every byte that it can read would be the same, and the right total would be 60. So it can only take the larger sum and list a gap, as in bug-late-sales-absorbed-after-restore.md.
- **Test**, expected to fail. `gateway.TestSalesOfAFencedGatewayCountWithoutAReplay`
