# A renumbered export counted its receipts at whole minutes twice

- **Found by** two independent testers (models). The other copies were rejected, and the advised import of one export then made the day exact.
- **Cause.** A whole minute can be a time without seconds, so it was never evidence of a copy.
- **Fix.** It is evidence in a lane's day that has another renumbered receipt.
- **Open.** Without lanes in the ids, or without seconds, renumbered files of one command count twice. Two commands refuse them, by a count of coincidences that the files of one command do not get. No fix was tried. `importer.TestRenumberedFilesWithoutLanesCountOnce`, expected to fail
- **Test.** `importer.TestRenumberedReceiptAtAWholeMinuteCountsOnce`
- **Later.** An imported day is [exact only on evidence](import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
