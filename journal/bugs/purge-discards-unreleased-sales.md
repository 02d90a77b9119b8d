# A purge discarded a gateway's unreleased sales

- **Found by** an independent tester (a model), before the change that caused it was released.
- **Symptom.** A mistyped store's gateway had confirmed 40 sales in its first hour. `purge-store` succeeded, and the day was `complete` without them.
- **Cause.** The command checked only released totals. That was enough while a purged gateway could still send, but a purge now revokes it.
- **Fix.** Withheld sales count as sales. If a gateway has ever synced for the store, the command also needs `--confirm-no-sales`.
- **Rejected.** Refusing only a connected or withholding store misses a gateway that is offline in its first hour. A mark in the summary would time the first basket. Leaving the gateway unrevoked brings back sales that a central loss hides.
- **Cost.** A script that purges an id whose gateway has synced needs the flag. The aggregators know nothing of a gateway that has never synced; listing its id again readmits it.
- **Tests.** `cases.TestPurgeKeepsUnreleasedSales`, `cases.TestPurgeOfAWithholdingStoreCannotBeConfirmed`, `cases.TestPurgeOfAnIdleGatewayNeedsConfirmation`
