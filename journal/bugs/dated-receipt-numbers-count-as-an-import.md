# Nightly uploads of numbers with a date counted as an import

- **Found by** an independent tester (a model), on real processes. A regression of the rule that [judges a lettered series by its numbers](import-and-till-share-a-letter.md).
- **Symptom.** A till had uploaded ids such as `R202610050001` nightly to 0.5.0. After the upgrade, one return of another store's sale left all those days unverified.
- **Cause.** A till had to continue a day's numbers within 100, and the date within the number steps by 10,000.
- **Fix.** Eight digits that spell the transaction's own date, to within a day, are replaced by a constant before numbers are compared.
- **Rejected.** Deleting those digits would make the till `R7` continue an import of `R202610050001`. Replacing any valid date would break a counter that passes through such values.
- **What remains.** A date of six digits, or one beside a counter that does not restart and skips over 100, is still taken for an import's.
- **Test.** `gateway.TestTillOwnsALateDayWhoseNumbersRestartAfterEachDate`
