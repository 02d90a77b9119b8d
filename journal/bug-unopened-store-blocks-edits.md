# After a restore, a store without a gateway blocks edits during an outage

- **Found by** an independent tester (a model) of the [refusal of unproven losses](bug-stale-output-directory-overrides-intact-aggregators.md).
- **Cause.** A store that has not opened stays `restored`, and a closed one without a backup stays lost. Either is taken for a current loss, so an edit needs every aggregator.
- **Not fixed.** The refusal stays, since a jump could lower the privacy settings. No narrower rule was tried. Starting or replacing the aggregator ends it.
- **Test.** `cases.TestUnopenedStoreBlocksNoEditAfterARestore`, expected to fail
- **Later.** [A redesign](catalog-register.md) replaced these rules, and the tests above lost their expected failures.
