# Import: currency mark with point

- **Found by** an independent tester (a model). `Rs.250` was read as 0.25.
- **Cause.** The digits began at the mark's point.
- **Fix.** `Rs.`, `Rp.` and `kr.` are marks. A separator directly after other letters is rejected.
- **Cost.** None.
- **Test.** `internal/importer`: TestPointOfACurrencyMarkIsNoDecimalPoint.
