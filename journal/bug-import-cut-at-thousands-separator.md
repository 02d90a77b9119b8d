# Import: a last amount that was cut after its thousands looked whole

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** A file that ended in `1.234` for `1.234,50` imported, without its further rows.
- **Cause.** Either separator counted as the start of the decimals.
- **Fix.** Only the file's decimal separator does.
- **Cost.** None.
- **Test.** `importer.TestLastAmountCutAtAThousandsSeparatorIsRefused`
