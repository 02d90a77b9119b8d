# The readable CSV had no store versions

An independent tester (a model) found it. The default export broke the promise that every answer reports them.

- **Cause:** The layout was meant to be one table, with no metadata.
- **Fix:** A last column holds them as JSON. Records after the rows, as in the raw CSV, were rejected: every spreadsheet and BI query that reads the table would get thousands of empty rows. A header would exceed the limits of proxies.
- **Cost:** One more column.
- **Test:** `TestReadableCSVHasEveryVersion`
