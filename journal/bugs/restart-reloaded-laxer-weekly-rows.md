# A restart reloaded weekly rows of laxer privacy settings

- **Found by** an independent tester (a model), by reading.
- **Symptom.** Rows that stricter settings had discarded came back from the checkpoint, for the weekly breakdown.
- **Cause.** Only a running buffer compared the settings.
- **Fix.** The checkpoint has the settings under which it was saved, and a start compares them.
- **Rejected or failed.** A checkpoint after each change: it misses a catalog that arrives with the start.
- **Test.** `privacy.TestStartUnderStricterSettingsEndsTheSavedWeeklyRows`
