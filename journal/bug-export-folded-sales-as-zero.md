# A readable export showed folded sales as a true zero

An independent tester (a model) found it. With a filter or a comparison, a store that sold kefir had 0.00 and an upper bound of 0.00.

- **Cause:** The export took any bound column to mean that rows with only folded cells are listed. The engine lists them only if the query asks for bounds.
- **Fix:** The export follows that rule, and asks for bounds under a product or hour filter, where they add no column.
- **Cost:** A filtered export also has the rows with only folded cells.
- **Test:** `TestAbsentMemberIsZeroOnlyIfFoldedRowsAreListed`
