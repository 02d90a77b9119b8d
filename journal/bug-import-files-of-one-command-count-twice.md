# Import: overlapping files of one command counted twice

- **Found by** an independent tester (a model).
- **Symptom.** Two exports of one day, one with rounded ids or in another time zone, doubled an exact day. Two commands rejected the copies.
- **Cause.** Receipts were compared by resemblance only with the gateway's, and with each other only by id.
- **Fix.** The same comparison runs between the files, and rejects both copies. Since a command with many files is ordinary, it needs one lane, and a rounded number or 3 distinct amounts.
- **Open.** Exports that are joined in one file are not compared (`importer.TestJoinedExportsOfTwoTimeZonesCountOnce`, expected to fail), nor are different lanes, whose receipts can look alike.
- **Cost.** Dry runs of about 230,000 generated receipts in 20 to 28 files took 11 to 32% longer on a shared machine, and up to 6% more memory. None was rejected.
- **Test.** `importer.TestFilesOfOneImportThatRepeatReceiptsUnderOtherIDsAreRejected`, `importer.TestFilesWithOtherLanesDaysOrFewEqualAmountsAreNoCopies`
- **Later.** An imported day is [exact only on evidence](import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
