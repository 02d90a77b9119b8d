# The replay model edited the catalog of all other models

- **Found by** the race detector, in a full run.
- **Cause.** `newReplayRunner` changed a lane in a `Catalog.Clone`, which shares nested lists. So each later test of `test/recovery` ran with a third lane that never starts, unless it was selected alone.
- **Fix.** It clones the lanes.
- **Test.** `TestRandomTakeoversChangeNoExactDay` under `-race`.
