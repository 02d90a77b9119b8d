# A second rebuild takes a cleared rejection for a lost sale (fixed later)

- **Found by** an independent tester (a model), on real processes. After two `--rebuild` starts on one day, a store with returns of unknown sales had 33 inexact days instead of one. No total was wrong.
- **Cause.** The first rebuild's gap has a `LOST_RETURNS` caveat over its whole window. `adoptCaveats` takes each cleared day in that range for a cleared loss, since a summary does not say why a day was cleared.
- **Rejected, by reading.** Without that rule, the return of a lost sale is [exact and wrong](bug-return-of-lost-sale-is-exact.md) again. Skipping the first window of the range has the same effect, because the range starts no earlier than the recording, and ranges merge.
- **A fix needs** the reason of each clearing in the summary.
- **Test.** `gateway.TestSecondRebuildTakesNoClearedRejectionForALoss`, expected to fail
- **Later.** The marked test passes since [the signed balance](signed-balance.md) replaced these rules.
