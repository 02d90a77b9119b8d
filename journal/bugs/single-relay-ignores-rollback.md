# A relay without a peer did not notice an old data directory

- **Found by** an independent tester (a model).
- **Symptom.** Restarted on a backup under `tills_retry`, with no reboot, it left a day exact with 60,000 of 80,000 cents.
- **Cause.** Only the replicator opened the watermark.
- **Fix.** Every relay keeps one. A confirmed entry that the directory lacks, or a copied directory after a reboot, is a loss from its last saved uptime.
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`
