# A copy of a stopped gateway folded hours again

- **Found by** an author of the fixes of 0.6.0 (a model), as the rest of [the bug of copies](copy-folds-sent-hours-again.md).
- **Symptom.** The original started again, and sent hour 10 in a version that no majority saved. A copy from its stop had exactly the aggregators' version, and sent that hour again, with one basket less.
- **Cause.** A clean stop removed the running mark, so that the directory can be moved.
- **Wrong guesses.** That the copy equals a restart: its files have new creation times. Then that it equals a move, so that a fix would cost each move the open day's detail. A second developer (a model) refuted that too. The original was stopped, so it had to claim an epoch before its first push, and a majority has saved that claim.
- **Fix.** A clean stop renames the mark. A start on a moved directory notes its suspect days, and [the claim decides](../decisions/quarantine-at-the-claim.md).
- **Cost.** A move whose first claim skips an epoch for another reason, such as a crash between the grant and its saving, is a gap without detail. So is a move that coincides with a central loss, which was a gap already.
- **Tests.** `gateway.TestCopyOfAStoppedGatewayFoldsNoHourAgain`, `gateway.TestClaimShowsThatAMovedDirectoryIsACopy`, `gateway.TestMovedDirectoryGetsTheCellsOfARestart`.
  `gateway.TestCopyOfAStoppedGatewayIsNoGap` now gets the next epoch, as from a real aggregator. Its harness had skipped one at each start.
