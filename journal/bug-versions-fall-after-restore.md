# Versions fell after a central restore

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** A query after the restore reported version 2 of an offline store, after version 3.
- **Cause.** A restored replica answered from the backup at once. Its only mark was a gap that the restore wrote into the summary, with no new version.
- **Fix.** A restore promises 3,000 epochs, and a store whose promise is 2,000 above its visible state is unavailable. Promises already replicate and survive any one disk, so no new state was needed.
  `clear-gaps` accepts the loss by writing that epoch into the catalog, and the gap is derived from there. A store whose certificates were all revoked before the backup gets no promise.
- **Cost.** After a restore, a query without `allow_partial` is refused while any store that it selects has not reconnected, also one that has not opened yet. Accepting a loss needs catalog format 4. A restore needs `--issued` to keep retired stores available.
- **Tried and rejected.** 
  - The earlier margin of 1,000 as the mark: chains that an earlier release restored have it on retired stores, which would have become unavailable at the upgrade.
  - Taking a closed store, or one whose last contact's certificate is revoked, for retired: `replace-gateway` readmits both, and contacts are in no backup.
  - A mark in the catalog at each revocation: every revocation would then need a format that older nodes cannot read.
  - Raising the restored head: it gives old content a higher number, and gateways would adopt it.
- **Test.** `cases.TestRestoredStoreIsUnavailableUntilItsGatewayReconnects`, `cases.TestAcceptedLossIsAGapOverTheWholeHistory`
