# A recovery's import rejected the receipts that tills had posted

**Found by** an independent tester (a model).

**Symptom.** Once a till had posted to the new gateway, steps 4 to 6 exited with status 1. Each live receipt was a conflict, or the whole import was refused.

**Cause.** Resemblance only rejected, and advised restoring an earlier mapping, of which there was none.

**Fix.** Receipts that evidently repeat a till's own transactions are not sent, and their day needs the tills' totals ([rule](../decisions/derived-ids.md)).

**Tests.** `importer.TestJournalOfPostedReceiptsNeedsTheTillsTotals`, `importer.TestHistoryThatOverlapsLiveSalesAddsNoCopy`.
