# Import: a copy with new line ids was summed as a second page

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Across a header, two copies of a receipt with distinct line ids counted twice.
- **Cause.** Distinct ids were taken as proof of distinct items.
- **Fix.** Pages are joined only if their numbers are consecutive, or one has no item.
- **Cost.** A paginated file with other line ids needs its page headers removed.
- **Test.** `importer.TestCopyWithNewLineIDsIsNoSecondPage`
