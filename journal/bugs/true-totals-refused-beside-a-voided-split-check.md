# An import refused true totals beside a voided split check

**Found by** an independent tester (a model). Release 0.5.0 has it.

**Symptom.** A file had the receipts `105` and `105/2` and the void of `105`. With its true `--totals` the day was refused.

**Cause.** The importer's own sums took any text after the last `/` for a part number, so they voided `105/2~` too. The gateway does not.

**Fix.** They use the function that finds the base of a part everywhere else.

**Test.** `importer.TestTrueTotalsAgreeBesideAVoidedSplitCheck`.
