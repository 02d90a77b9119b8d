# POSLog: a flag with `Y` or `N` failed the whole file

- **Found by** an independent tester (a model).
- **Symptom.** A file with `VoidFlag="N"` on a transaction was refused with a `strconv.ParseBool` error. Commit da09e67 had imported it.
- **Cause.** Flags were decoded as Go booleans, and a decoding error stops the import. [Reading every flag at every level](bug-poslog-flag-elements-ignored.md) extended that to attributes that had been ignored.
- **Fix.** Every POSLog boolean, also those for tax, weight and rewards, takes the values of a CSV flag. An unknown value rejects its transaction and names the flag.
- **Cost.** A decoded line holds its flags as strings.
- **Test.** `importer.TestPOSLogFlagsAcceptYesAndNo`, `importer.TestPOSLogTaxAndWeightFlagsAcceptYesAndNo`, `importer.TestUnknownPOSLogFlagValueRejectsOnlyItsTransaction`
