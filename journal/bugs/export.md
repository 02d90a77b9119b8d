# Bugs: Exports

## Csv formula after semicolon

**A name could become a formula after a semicolon.**

An independent tester (a model) found it. `a;=1+1` was unquoted, so a spreadsheet that also splits at semicolons evaluated it.

- **Cause:** Only commas, quotes and line breaks caused quoting.
- **Fix:** Such a field is quoted. Inserting an apostrophe was rejected, since it would change the name.
- **Cost:** None. A program that splits only at semicolons ignores quotes in the middle of its field; xlsx has no such limit.
- **Test:** `TestCSVQuotesAFormulaAfterAnotherSeparator`

## Cut over http 1 0

**A cut CSV export looked whole over HTTP/1.0.**

An independent tester (a model) found it. Behind a proxy that speaks HTTP/1.0, a restart ended the download with no error.

- **Cause:** Without chunks or a length, a closed connection is the normal end of a reply.
- **Fix:** Such a CSV is encoded once to count its bytes, and sent with a `Content-Length`. Refusing HTTP/1.0 would have broken those proxies.
- **Cost:** Twice the encoding time, only over HTTP/1.0.
- **Test:** `TestLongCSVHasALengthOverHTTP10`

## Exclusive filters show zero

**An export of a moved category was an exact 0.00.**

- **Found by** an independent tester (a model). A refreshable URL named a category and its department, or a store and its region. After a move it gave 0.00 with "All received", or "Closed".
- **Cause:** The engine rightly sums an empty selection to 0. Only the [dashboard](dashboard.md#exclusive-filters-show-zero) checked for one.
- **Fix:** The coverage note names each listed member that another filter excludes. If none is left, every figure is empty.
- **Cost:** None.
- **Test:** `export.TestFiltersThatExcludeEachOtherGiveNoZero`

## Folded sales as zero

**A readable export showed folded sales as a true zero.**

An independent tester (a model) found it. With a filter or a comparison, a store that sold kefir had 0.00 and an upper bound of 0.00.

- **Cause:** The export took any bound column to mean that rows with only folded cells are listed. The engine lists them only if the query asks for bounds.
- **Fix:** The export follows that rule, and asks for bounds under a product or hour filter, where they add no column.
- **Cost:** A filtered export also has the rows with only folded cells.
- **Test:** `TestAbsentMemberIsZeroOnlyIfFoldedRowsAreListed`

## Hides pending returns

**Returns of 0 had no note while returns waited for their batch.**

- **Found by** an independent tester (a model). A readable CSV had `Returns` 0.00 and "All received", while the store withheld 1,900.00 of that day's returns.
- **Cause.** Neither the readable exports nor the dashboard read `pending_return_store_count`.
- **Fix.** An exported row with sales and no returns by sale date gets a note, as does the dashboard's banner for a measure with returns.
- **Cost.** The count names no store or sale day, so the note can appear beside a true zero. For that reason the figure is not blanked.
- **Test.** `export.TestZeroReturnsHaveANoteWhileReturnsArePending`, `analyst.TestDashboardNamesPendingReturns`

## Inexact returns shown as exact

**Exports and the dashboard hid that returns were not exact.**

- **Found by** an independent tester (a model). After a gateway lost its disk, returns of an earlier day were booked on their own day. The readable CSV and the cards showed the sale's day as "Returns 0.00, Net sales 200.00", with no sign or note. The truth was 120.00 and 80.00.
- **Cause:** Without bounds, `is_exact` was the only signal of the caveats of unlinked and lost returns, and neither read it. It was also true for a result by day that spanned all of the caveat's days, so the command line's table said `exact: true` under wrong rows. The other caveats need a product or an hour, where bounds and `has_unbounded_rows` show them.
- **Fix:** The engine lists the affected rows. An export notes each and leaves its zero returns empty, the page gives them a sign and a line in its banner, and the result is not exact. Requesting bounds for every figure with returns was not tried: every page would pay for them, and a refreshable export's columns would change.
- **Cost:** A batch's result has the optional `inexact_return_rows`. It is computed only while some store has such a caveat.
- **Test:** `analyst.TestDashboardAndExportShowInexactReturns`, `query.TestReturnsOfAdoptedSalesAreNotExactBySaleDate`

## Inexact zero returns shown as folded

**The dashboard blamed folding for returns that a store had lost.**

- **Found by** reading, and confirmed on real processes. Inexact returns of 0 were labelled "Folded or zero".
- **Cause:** Every 0 with other bounds was taken for a folded amount.
- **Fix:** A 0 of a measure with returns that has no bounds is "Unknown or zero", and "No data" in the chart. The heatmap's hours still say "Folded or zero".
- **Cost:** None.
- **Test:** `analyst.TestDashboardAndExportShowInexactReturns`

## Query table has no versions

**The table of `storesum query` had no store versions.**

- **Found by** an independent tester (a model).
- **Cause.** Its footer only counted them.
- **Fix.** The footer lists them. Like its other lists, it names 8 stores and refers to `--format json` for the rest, since 2,400 entries would scroll the table away.
- **Test.** `export.TestTextFormatsMatchGoldenFiles`

## Readable csv lacks versions

**The readable CSV had no store versions.**

An independent tester (a model) found it. The default export broke the promise that every answer reports them.

- **Cause:** The layout was meant to be one table, with no metadata.
- **Fix:** A last column holds them as JSON. Records after the rows, as in the raw CSV, were rejected: every spreadsheet and BI query that reads the table would get thousands of empty rows. A header would exceed the limits of proxies. The first fix added rows when the versions needed more cells than the result had; a tester met that at 2,400 stores, so the last row now takes the rest.
- **Cost:** One more column.
- **Test:** `TestReadableCSVHasEveryVersion`

## Removed store is closed

**An export called a removed store "Closed" on its trading days.**

- **Found by** an independent tester (a model). The store's unsold category said "Closed" beside its sales of another.
- **Cause:** `listCoveredStores` dropped every removed store that coverage did not name.
- **Fix:** It drops one only if it has sent nothing.
- **Cost:** None.
- **Test:** `export.TestRemovedStoreIsNotClosedOnItsTradingDays`

## Share lacks folding note

**An exported share of 100% had no note, for a true 53%.**

An independent tester (a model) found it. One store was exact, and another store's sales were folded.

- **Cause:** A share counted as exact wherever its row's value was.
- **Fix:** The total's bounds must be narrow too.
- **Cost:** None.
- **Test:** `TestShareOfAnInexactTotalHasAFoldingNote`

## Wide hourly export

**An hourly export cost what its range cost.**

- **Found by** an independent tester (a model).
- **Symptom.** An export by hour from 1970 to 2149, with no rows, blocked all exports for over a minute and took 833
  MiB. Now under 1 s and 61 MiB.
- **Cause.** To find each row's days, it listed every hour of the range for every store.
- **Fix.** It lists only the hours of the days near the result's own labels.
- **Cost.** None.
- **Test.** `export.TestHourlyExportCostsWhatItsRowsCost`

## Xlsx cuts query

**xlsx cut long texts.**

An independent tester (a model) found it. The `query` record of a filter with 2,200 stores was invalid JSON.

- **Cause:** The library truncates a cell at 32,767 characters with no error.
- **Fix:** Metadata continues in further records, and a longer label is refused.
- **Cost:** None.
- **Test:** `TestXLSXTruncatesNoText`

## Xlsx without temporary directory

**Without a temporary directory, an xlsx sheet stayed on the heap.**

- **Found by** an independent tester (a model).
- **Symptom.** One export of 264,000 rows took 583 MiB under a heap limit of 256.
- **Cause.** excelize discards the error of `os.CreateTemp`.
- **Fix.** Once a sheet reaches the size at which the library needs a file, the export checks that one can be created,
  and otherwise gets 503.
- **Cost.** Such a node refuses large workbooks. Small ones need no directory, as before.
- **Test.** `export.TestLargeWorkbookNeedsATemporaryDirectory`
