# Backups of both tiers hide the later sales (open)

- **Found by** an independent tester (a model). A day is exact without acked late sales.
- **Cause.** The gateway's backup has the central backup's version, so it looks like a gateway that was switched off since.
- **Considered.** Restoring every gateway that starts after a central restore would list the whole history of each store that had a power cut. Nothing else tells the two apart.
- **Test**, expected to fail. `gateway.TestBackupsOfBothTiersListTheLaterSalesAsAGap`
