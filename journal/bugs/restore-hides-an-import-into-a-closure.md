# A restore hides an import into a closure (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If both tiers are restored to before an import into a closure day without transactions, that day stays exact without the imported sales.
- **Cause.** A restore unverifies no closure without raw data.
- **Control.** The test passed once with this change: no closure.
- **Test.** `gateway.TestRestoreOfBothTiersFlagsALostImportIntoAClosure`, expected to fail.
