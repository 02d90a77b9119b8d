# A corrected import of many linked returns left its days gaps

**Found by** an independent tester (a model). A regression of [the links of refused refunds](refused-days-forgot-a-refund.md), never released.

**Symptom.** `import --totals` refused 21 days with 2,100 returns of earlier days. The complete export verified all days, but none became exact.

**Cause.** Past 2,000 links, the merged reports were all those of voids, which only the same receipts or a transaction count end.

**Fix.** Voids and returns are merged separately, each under its own suffix, and voids only if they alone exceed the bound.

**Cost.** Past 2,000 linked voids, a corrected import still needs totals with `transaction_count`.

**Test.** `importer.TestCorrectedImportEndsTheReportsOfManyRefusedReturns`.
