# xlsx cut long texts

An independent tester (a model) found it. The `query` record of a filter with 2,200 stores was invalid JSON.

- **Cause:** The library truncates a cell at 32,767 characters with no error.
- **Fix:** Metadata continues in further records, and a longer label is refused.
- **Cost:** None.
- **Test:** `TestXLSXTruncatesNoText`
