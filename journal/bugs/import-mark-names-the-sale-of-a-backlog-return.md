# An import's mark names the sale of a backlog return (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A till's return that is dated before an import without totals, and arrives after it, makes its sale's day unverified.
- **Cause.** A refund that is dated before an unverified import is taken for a part of it.
- **Test.** `importer.TestImportsMarkDoesNotNameTheSaleOfABacklogReturn`, expected to fail.
