# A damaged catalog in its bundle stops a relay (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A relay does not start while its bundle's `catalog.json` is damaged. Copy the bundle again.
- **Cause.** A relay keeps no signed catalog to start from.
- **Control.** The test passed once with this change: its first start.
- **Test.** `storesum.TestRelayRestartsWithADamagedBundleCatalog`, expected to fail.
