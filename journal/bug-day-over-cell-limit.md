# Gateway: day over cell limit

- **Found by** an independent tester (a model). A day with over 262,144 cells made the gateway unable to read its own
  state.
- **Cause.** Only the reader had the limit.
- **Fix.** An hour that would take the cells of the breakdown leaves as one cell, and the cell store refuses a larger
  day. Retracted cells do not count: at first they did, and the
  adoption that follows a `--rebuild` of an affected directory failed.
- **Cost.** Those hours lose their categories by hour.
- **Test.** `internal/gateway`: privacy.TestDayStaysWithinTheCellLimit.
