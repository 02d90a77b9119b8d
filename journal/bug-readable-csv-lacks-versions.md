# The readable CSV had no store versions

An independent tester (a model) found it. The default export broke the promise that every answer reports them.

- **Cause:** The layout was meant to be one table, with no metadata.
- **Fix:** A last column holds them as JSON. Records after the rows, as in the raw CSV, were rejected: every spreadsheet and BI query that reads the table would get thousands of empty rows. A header would exceed the limits of proxies. The first fix added rows when the versions needed more cells than the result had; a tester met that at 2,400 stores, so the last row now takes the rest.
- **Cost:** One more column.
- **Test:** `TestReadableCSVHasEveryVersion`
