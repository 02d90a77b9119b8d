# A recovery infers nothing from absence

## Problem

Restores and merges drew conclusions from what a catalog lacked, although they run exactly when something is lost. No valid certificate meant a retired store, an unknown store meant one without versions, and the branch with the later header had every setting.

## Retirement

| Option | Verdict |
|---|---|
| Infer it from the certificates | The old rule. A lost certificate made a trading store retired for good. |
| Let a sync end it | Aggregators cannot sign. |
| Promise a new epoch for every store, and apply retirement in each query | Not built. A query cannot tell a retirement before the backup from one after the restore. |
| A record in the store's entry, which a new certificate ends | Chosen. A restore needs the same record in the backup and in its own catalog. |

Readmission changes the entry, so every gateway's headers show it. A merge that finds such a change lists the store in its own header, from which every aggregator derives the promise that the restore omitted.
Deriving that for each changed store would need no field, but would make stores on intact replicas unavailable.

Until a holder of the lost edit is reachable, nothing shows the readmission. That is the same window in which a lost revocation lapses.

## Settings

A three-way merge needs the ancestor's sections, which no holder keeps. Its header has their hash, though. If no field has changed in both branches, one choice of fields from the two has that hash, and finding it takes 2^k encodings for k differing fields.
For a list, the common prefix is a third choice, since both branches can append.

If the search fails, both have changed some field. Refusing would block the one command that ends a fork, and the chain file decides the matter anyway. So the command keeps the stricter privacy, and names the fields.

## Costs

- A store that an earlier release has revoked is unavailable after a restore, until the operator accepts it, unless `cluster apply` has [migrated it](../bugs/upgrade-loses-retirements.md) before the backup.
- A revocation changes the store's entry. After the loss of all disks and bundles, that entry is missing until the next `cluster apply`.
- Two branches that have both changed categories or aggregators make all their differing settings contested.
