# Recovery under a placement that a shard has left

## Problem

Two repairs moved a shard from aggregators 0, 1 and 2 to 2, 3 and 4. With 3 and 4 paused, the first three started on empty disks and new copies of their bundles.
They recovered from each other under the signed placement, and answered version 0. Only one replica had lost data, so this was inside the fault model.
The [earlier fix](repair-review.md) wrote the placement into the bundle, which a new copy, the output directory and an old image of the machine all lack.

## Options

| Option | Verdict |
|---|---|
| Wait 0.75 s for running aggregators, as a sole replica does | Not built. A pause or a partition defeats it. |
| Trust a disk that is not empty, or a bundle that has been used | Not built. Both can be old without looking it. |
| Gateways hand the placement back | Not built. A query can precede every gateway. |
| A majority of the listed aggregators | Not built. The three stale nodes are one. |
| Every listed aggregator | Not built. One dead node of 48 would keep every shard from starting after a power failure. |
| So many that the rest cannot hold all intact replicas of a later placement (R5) | Chosen. |

Of three replicas, all know of the last move and two have lost nothing, so one aggregator may be silent. A repair never gives a zone more replicas than the fullest had, so a whole lost site counts as one.
Five replicas can finish a move with three informed, of which two may lose data, so none may be silent. Their start already needed all five.

The rule applies only if no running replica proves the placement. A restart beside two ready replicas, or beside one that has committed an exclusion, asks nobody else.
My first idea, that any one ready peer is such a proof, is wrong: a node that was paused and replaced is still ready under the old placement.

## Cost

A majority of a shard's replicas that start together now wait if two aggregators are silent, spares and replaced nodes included. They cannot tell that from the case above.
`status` names the nodes. Removing them from the chain ends the wait.
