# Only a gateway ends the unavailability after a loss

## Problem

A store is unavailable while its promise is 2,000 epochs above its state. A majority loss promised exactly 2,000, and a restore 3,000.
So any state that returned from between the two ended the refusal, [in three ways](../bugs/old-disk-ends-the-refusal-after-a-loss.md), and two losses [outranked a restore](../bugs/majority-losses-outrank-a-restore.md).
The distance had two jobs: to mark a state as doubtful, and to number the next versions above the lost ones.

## Options

| Option | Verdict |
|---|---|
| Larger margins alone | Each has a number of losses that passes it. The simulation answers old versions after 11. It does nothing after a total loss, which has no promise. |
| A field in the promise that marks the loss | Not built. Gateways and aggregators of 0.5.0 recognize only the distance, so it would have to stay, beside a new disk format. A state with an epoch above the promise would still pass. |
| Record each loss in the catalog | Not built. Aggregators cannot sign, and a restore loses what only they have. |
| A replica without a current state counts as empty, and takes a state that no ready member and no majority has only under a new promise (R8) | Chosen for the first job. The new promise is computed from the returning state, so no count of losses matters. No format changes. |
| Nested margins: a loss promises 3,000, above the catalog's `min_epoch` too, and a restore 30,000 | Chosen for the second job. |

## Costs

- Versions must stay below 2^53, so a chain has about 300 restores instead of 3,000, and fewer from old backups, as before.
- A ready replica that has missed all of a store's versions, or all since a loss, cannot tell a restarted holder from an old disk while the other holder is silent. The store then waits for its gateway.
- A former replica's unacked first write of a writer for which no reported member holds a claim makes the store wait for its gateway.
- A former replica's copy after a total loss makes the store unavailable, where it was missing.

## What remains

- The margins bound only the numbering. If the gateway is lost too, its successor's versions can fall after over nine majority losses since the backup, or after a second loss whose survivor has missed every version since the first. The successor's whole history is flagged. As for [starts](versions-after-a-restore.md), the inputs of the restore are the same for any count.
- A new gateway that writes after a total loss gives the replicas a current state. A former replica's earlier history with a higher epoch replaced it on real processes, so [that now needs a promise too](../bugs/former-replica-replaces-a-replayed-history.md). [R9](history-id.md) extends that to a member's own old disk.
