# --trust-files replaced the tills' totals

**Found by** an independent tester (a model).

**Symptom.** A nightly rerun ended the mismatch of a day that lacked a lane: 20,000 of 40,000 cents, exact. And a trusted day never agreed with later true totals that had no count.

**Cause.** The import sent its own sums as control totals, and each field replaced the earlier one.

**Fix.** The gateway keeps which fields are asserted. They only add to stated totals, and any stated totals remove them.

**Tests.** `importer.TestTrustedFilesNeverReplaceTheTillsTotals`.
