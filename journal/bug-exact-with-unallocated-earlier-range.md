# A comparison was exact with unallocated sales in the earlier range

An independent tester (a model) found it. `is_exact` was true beside an unallocated `sales_cents_previous`. A readable export trusted it, and showed +45% for equal days with no folding note.

- **Cause:** `HasUnallocated` tested only the first side.
- **Fix:** It tests every side.
- **Cost:** None.
- **Test:** `TestUnallocatedSalesOfTheEarlierRangeAreNotExact`
