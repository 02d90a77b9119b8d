# A damaged catalog in its bundle stopped a relay

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A relay did not start while its bundle's `catalog.json` was damaged.
- **Cause.** A relay kept no signed catalog to start from. Those that it gets from a gateway are unsigned.
- **Fix.** Each start copies the bundle's catalog into the data directory, and a damaged one is replaced as a gateway's is. The relay's later catalog still applies.
- **Test.** `storesum.TestRelayRestartsWithADamagedBundleCatalog`.
