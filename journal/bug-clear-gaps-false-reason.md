# After a central loss, `clear-gaps` said that a store had never synced

- **Found by** the developers (models). The error advised a change of the store's `opened` date.
- **Cause:** It took version 0 as proof, which a store also has after the loss of every central disk.
- **Fix:** The error names both causes, each with its remedy.
- **Test:** `cases.TestClearGapsNamesALossAsACauseOfAMissingState`
