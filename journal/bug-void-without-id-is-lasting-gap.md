# A void without an id leaves a lasting gap

An independent tester (a model) found it. The void's day and its sale's stay gaps after the corrected void and true control totals.

- **Cause:** Control totals end the gap of no malformed void, and neither a correction nor `POST /v1/rejected/resolve` can name an entry without an id. This is a fault of the fix for malformed voids.
- **Fix:** The entry keeps the id of its recorded original, and any saved void of that resolves it. Without a recorded original, control totals end its gap. The entry has one more field.
- **Test:** `gateway.TestControlTotalsEndTheGapOfACorrectedVoidWithoutAnID`.
