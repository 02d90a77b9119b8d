# A replay doubled the usual activity

- **Found by** an independent tester (a model).
- **Symptom.** After a replayed loss, an idle hour that usually has 20 sales was a `no_transactions` gap.
- **Cause.** `countActivity` added the replay to the footfall that `adoptCoverage` had taken from the cells.
- **Fix.** The gateway keeps how many counts of each hour are adopted, and a replayed transaction replaces one of them.
- **Tried and considered.** `TestReplayOfTwoWindowsEndsEveryFlag` had recorded the false gap as expected.
- **Test.** `gateway.TestReplayDoesNotDoubleTheUsualActivity`
