# Sales above a CSV file's first header were dropped

**Found by** an independent tester (a model).

**Symptom.** An export was split inside a page. Its second file had 20 sales above a header, and the day was exact without them.

**Cause.** Every line above the header was a title.

**Fix.** A line with a time, a receipt and a number in the header's columns stops the import.

**Tests.** `importer.TestRowAboveTheFirstHeaderIsNoTitle`.
