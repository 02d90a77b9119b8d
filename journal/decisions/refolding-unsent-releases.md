# Folding unsent releases again

An offline store cannot know that `privacy` was tightened. The rule: each cell meets the settings that the gateway has when it first sends it, and nothing that may have left is folded again.

| Option | Result |
|---|---|
| Merge the unsent cells into coarser ones | A cell has a lower bound of its shoppers, and no set, so two cells of 12 prove only 12. Anonymous baskets cannot be taken out of a count. Days would have to be withheld again with no way to reach `k`. |
| Do not fold while offline | Every basket of 7 days stays in memory and in each checkpoint, and a store without a link has no local totals. |
| A second buffer that never runs | The same memory. |
| Adopt the central cells, as after a lost disk | Exists already, but flags a correction window, and the open day loses its hours. |
| **Undo the unsent releases, and fold their part of the log again** | Chosen. It serves all three settings, and keeps hours and categories where the new settings allow them. |

## What the undo needs

- The fold snapshot from before the first unsent release, in the file `unsent`. Removing that file is the durable record of a send. A mark in the checkpoint would have stopped a gateway with a full disk from sending.
- The earlier values of the changed cells. New days need none, so the log stays small during a long outage or an import. A reverted cell gets its earlier version, or 0: as a retraction, its key would show which groups had reached the old threshold.
- The caveats of negative parts, and the balance's corrections, which the transaction log lacks.

The refold happens when the delta is read, and so after the claim. A copy of a disk still has the file although its original has sent those cells; the running mark, or else the claim that shows that version, ends the undo.
If the second fold's recorded totals differ from the first's, the gateway rolls back and sends the first. Only a test with a falsified state reaches that branch. A lost sale would be worse than an old threshold.

## Costs

- Each release after a send encodes the buffer once more, and writes and removes one file: two more fsyncs. Nothing was timed.
- A gateway with unsent cells waits two round trips and a [confirmation](../bugs/outdated-aggregator-cancels-a-refold.md) on a new connection, and for a newer catalog if there is one.
- Tills wait during a refold, which reads the log of the outage twice. Past 50,000 transactions it makes intermediate runs, as an import does.
- If the file cannot be removed, the gateway still sends, because a failing disk has the only copy. After a restart and stricter settings, it could then fold again a version that an aggregator saw and no majority saved.
- An empty block still shows that a day had cells under the old settings. A caveat of an outdated catalog that the first fold reported stays.
