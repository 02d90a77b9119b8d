# A restore is a signed generation

## Problem

A second restore of one backup could repeat versions, unless a side file in each bundle had survived. Rotation could
delete the only backup with data that a later history lacked. The manual had three procedures.

## Options

| Option | Result |
|---|---|
| Each `restore` signs on its aggregator's machine | Not built. It needs the root key there, and the nodes' headers would fork. |
| Restore without a signature, and warn | Not built. The default would stay unsafe. |
| `cluster recover --backup` signs once, and `restore` refuses another catalog | Chosen. It adds one step. Given the output directory's own file, `restore` runs that step itself. |

`min_epoch` is written as each restored store's promise. Enforcing it in every grant would mark the stores of intact
shards as restored. `restore` cannot tell a second use of one signed catalog from a retry, so the manual says to sign
each restore. `--skip-recover` remains because a backup must be restorable when the root key is lost.

That first missed a store that only a fork had added. It had no promise, so a test's monitor saw its version fall to 0
between the return of its entry and of its cells, in 4 of 4 runs. The merge's header shows those stores, and storage takes
their promise from the catalog.

The revision still jumps, but only for gateways of the previous release, which compare numbers: in a recovery of a chain
that began unsigned, and when such a gateway reports a higher revision.

## Rotation

Keeping the last backup of each signed generation was not enough: empty aggregators heal by themselves, with no
signature. So a backup also records the origin of the cluster's record, which changes only with the loss of every disk.
Comparing refunds had [failed before](../bugs/gateway-recovery.md#backup-rotates-lost-refunds).
