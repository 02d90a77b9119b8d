# A copied data directory folded hours again that its original had sent

- **Found by** the project's own docs, as an undetectable case. A model noticed that the running mark has since made most copies detectable, and reproduced it.
- **Symptom.** The original sent a version that an aggregator saw and no majority saved. Its copy had exactly the aggregators' version, so it adopted nothing, and folded the same hours by category again. The two folds can differ by the lines of one basket.
- **Cause.** Only an adoption made the lost disk's transactions leave as day totals. A detected copy made gaps, and kept its fold.
- **Fix.** A start on a detected copy reduces its pending transactions of the suspect days to totals, and does the same for those that a replay brings. It also gives up the [undo](../decisions/refolding-unsent-releases.md) of its unsent releases.
  A store with lanes [waits for its claim](copy-with-lanes-folds-hours-again.md), and so does [a copy of a stopped gateway](stopped-copy-folds-hours-again.md).
- **Cost.** Those days lose their remaining hours and categories, as after an empty disk. They were gaps already.
- **Test.** `gateway.TestCopyFoldsNoHourThatItsOriginalMayHaveSent`.

## What remains

| Case | Argument |
|---|---|
| A snapshot with exactly the aggregators' version, and no later heartbeat | Its input equals that of a restart. Reducing at each restart would cost a store that is switched off at night its categories. Marked: `gateway.TestSnapshotWithoutALaterHeartbeatFoldsNoHourAgain`. A later heartbeat [does detect it](detected-snapshot-folds-hours-again.md). |
| A replayed day's total differs from the lost version's by one basket | The successor has the same journal and central state whether the lost version had all of the day's sales, or all but one. The day's total must equal the tills' in both. |

## Second opinion on the snapshot

A second developer (a model) tried to refute the first row, and did so in part. A snapshot equals a restart only because a store without lanes sends its cells without [announcing](../decisions/standby-gateway.md) them.

| Attempt | Result |
|---|---|
| Every store announces: `GetExposedThrough` always says so | Built, and not kept. A history through the sync protocol folded hours 10 and 11 again without it, and none with it, since the snapshot then adopts the announcement. The gateway's tests passed. The recovery model failed 7 tests, and passed once it skipped announcements, as the failover model does. But each release of each store then takes two pushes and two checkpoints. There was no time to run the fault checker or the storm benchmark with that. The marked test bypasses the protocol, and would need rewriting. |
| A heartbeat with a new mark before each push | Not built. Only the aggregator that sees the push has that mark, in memory, so the crash that loses the one loses the other. |
| Reduce whenever a restarted gateway finds a central loss | Not built. Each restart since the last claim could be the snapshot, so a store that is switched off at night would lose the detail of the whole outage. |

So the case without a central loss has a fix, whose cost is not measured. After a central loss, which takes the announcements too, the snapshot and the restart have the same input.
The second row stands: both histories must give the tills' total.
