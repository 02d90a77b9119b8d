# A duplicate moves a refund after the correction window is raised (fixed later)

- **Found by** a reviewer (a model), by reading the code, and reproduced in a unit test. A return that was outside the old window moves from its own day to its sale's, while that sale's raw data is retained. It counts once.
- **Cause.** A duplicate updates its links under the current window, and no record has the window of its arrival.
- **Rejected.** Ignoring duplicates would leave a link unrepaired that log damage has lost.
- **Test**, expected to fail. `gateway.TestDuplicateMovesNoRefundAfterTheWindowIsRaised`
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a duplicate updates links only on an unproven day.
