# A copy decides at its claim what may have left

Two folds of one hour can differ by one basket. A copy of a running gateway without lanes reduces its suspect days to totals at its start. Two other copies did not, because most of them need no reduction: one with lanes, and one of a stopped gateway.
The start cannot tell which do. The claim can, nothing leaves before it, and the [undo](refolding-unsent-releases.md) takes back the releases in between.

| The directory | The claim | Result |
|---|---|---|
| Any copy | Adopts the central version | The adoption's quarantine, which an announcement bounds |
| Copy of a running gateway, with lanes | Adopts nothing | Undo, day totals and a gap |
| Copy of a stopped gateway | Gets the next epoch, with no central loss | A move: nothing changes |
| Copy of a stopped gateway | Skips an epoch, or finds a central loss | Undo, day totals and a gap |
| [Without a mark](../bugs/unmarked-or-recopied-backup-folds-hours-again.md), as 0.5.0 stops it | Finds a central loss | The same |

| Other option | Why not |
|---|---|
| Reduce at the start of each copy | Every move, and every restore with lanes, would lose the open day's detail. |
| With lanes, reduce only if the aggregators report a loss | Aggregators that all boot from old images report none. The copy's days are a gap either way. |
| Treat any skipped epoch, or any central loss, as evidence, without a new creation time | It would cover snapshots of stopped gateways. But a store that is switched off each night would lose the detail of a whole outage, because of one interrupted claim or one central restore. |

Only the first table's rules were built. They add no write: the stop renames the file that it used to remove.
