# The mismatch of a trusted import had wrong figures

- **Found by** an independent tester (a model).
- **Symptom.** After an upgrade, a fuller file under `--trust-files` gave "footfall is 60, expected 40", where the gateway had 40 and its totals said 20.
- **Cause.** The importer applied the difference to its own sums, but the gateway had compared the stated totals. The sums that 0.5.0 asserted count as stated.
- **Fix.** The message gives only the difference, and says that `--totals` replaces the totals. The changelog has that as an upgrade step.
- **Rejected or failed.** Treating all totals of 0.5.0 as asserted: its state does not tell the two apart, so an incomplete file could replace the tills' totals and make its day exact.
- **Test.** `importer.TestMismatchOfAssertedSumsQuotesOnlyTheDifference`
- **Open.** Such a day needs `--totals`: `gateway.TestTrustedImportReplacesTheSumsThatAnEarlierReleaseAsserted`.
- **Why it remains.** Under 0.5.0, `--trust-files` and `--totals` with the same four figures send the same requests, and leave the same directory. A fuller trusted file must replace the first, and must not replace the second: it may be the fuller one because it has receipts twice. So both get the flag, and nothing is lost. Replacing only sums that agreed at the upgrade has the same two histories.
- **Second reading.** A second developer (a model) tried to refute this, by reasoning. That the old totals equal the recorded sums is no sign of an assertion, since correct stated totals do too. That the fuller file repeats no receipt proves nothing either: a test sale that the till's totals omit is a new receipt. Both histories are flagged, and `--totals` ends that, so the argument stands.
