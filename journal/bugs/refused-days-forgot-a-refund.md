# A day that was refused with its refund's day became exact without the refund

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** `import --totals` refused a sale's day and the day of its return. The operator corrected and imported the first alone. It was exact with refunds of 0 for 1,000 cents.

**Cause.** `buildDayReports` omitted the link of a refund whose original's day had a report too. That report ends with its own day's import. An interrupted import had the same omission.

**Fix.** Each refund of another day's receipt is reported with its link. The gateway's list is bounded, and an import of a year has many such refunds, so past 2,000 links each original's day gets one report, which ends with the import of the last day that refunds it.

**Cost.** Up to 2,000 more reports while a long import runs. Past that bound, a day can still become exact too early if its refunds' days are imported singly and out of order.

**Test.** `importer.TestRefusedReturnFlagsItsRefusedSaleUntilItIsRecorded`, on both sides of the bound.
