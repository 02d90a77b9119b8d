# A large chain's hourly updates queued behind a reconnect storm

- **Found by** an independent tester (a model).
- **Symptom.** With 2,000 dense categories, a live store's median ack took 2.5 to 4.4 s, as long as that of 600 returning stores.
- **Cause.** Every push over 12 KiB was backlog, which is two hours of only 500 categories.
- **Fix.** The limit scales with the catalog's products. In three storms on four shared cores, the live medians were 0.64 to 0.82 s, against 4.1 to 4.2 s for the returning stores.
- **Rejected, without a trial.** To classify only by the advance in released time would put an import of any size into the live queue, and peers classify forwards by size.
- **Test.** `replica.TestHourOfEveryCategoryIsLive`
