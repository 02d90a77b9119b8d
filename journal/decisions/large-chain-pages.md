# The cost of a page outside the scan, at 24,000 stores

## Problem

Six four-core aggregators answered 131 of 330 pages a second in a storm, with 30 days of history. In their profile, coverage, statuses,
rows and encoding took about 7% of the CPU, and reading the rollups' change logs 25%. But gaps grow with the history, which 30 days hide:
a year has 58,000. All figures below are from a shared, loaded machine.

## Kept

| Change | Before | After | Measured by |
|---|---|---|---|
| One chain-wide index of gaps, updated for the shards whose gaps change, in place of grouping them for each range and selection | A year 8.6 ms; today 0.69 ms | 1.2; 0.34 | `BenchmarkCoverage` |
| The client parses integers and code ranges itself, sorts gaps by counting, and uses klauspost's gzip | A day 2.7 ms; a year 43 ms | 1.3; 16 | `BenchmarkReadBatch` |
| Interactive slots go to the oldest request, since a page waited behind newer scans at each of its eight steps | p99 14, 28 and 83 ms at 60%, 80% and 95% load | 12, 19 and 44 | A simulation of the budget alone: 4 slots, 4.8 ms a page |

Four changes were not timed by themselves. The share is what the step took in the profile, and so bounds the gain at 30 days.

| Change | Share |
|---|---|
| A new snapshot's status copies the stores whose summary is unchanged | 1.2% |
| A peer sends a shard's gaps only when they change, not with every new version | 0.7% for decoding statuses |
| The last day with a late posting is kept beside the bitmap, which most ranges then need not read | 0.6% |
| No hedge of a responsive node for 2 s while over 100 ms of work is queued. The burst of 200 hedges outlasted the storm. | Hedges and failovers were a third of the coordinators' time in sub-queries |

The last one may gain little: in a later, saturated local storm, hedges and failovers were still about half of that time. The profile does not tell
them apart.

## Not kept: one preferred replica for each shard

Every replica that scans a shard must advance, decode and merge its changes. Sending each shard of a page to one fixed replica should divide
that by three, for five sub-queries in place of one. I expected a storm to cost a fifth less. One run each, on 6 aggregators of 2 cores, 9 days:

| | Fewest nodes | Preferred replicas |
|---|---|---|
| Storm at 200 queries a second: the busiest node's CPU; drain; page median; refused | 7.7 s; 3.6 s; 109 ms; 18 | 7.0 s; 3.3 s; 66 ms; 18 |
| No storm, 300 a second: cores in all before a kill; page p99 with it | 3.6; 85 ms | 4.1; 83 ms |

It saves a tenth in a storm, costs 15% at all other times, and adds a sub-query with each node. A storm at 600 queries a second gave no
comparison: the run with preferred replicas timed out while the machine's load average rose to 118.

A [later pass](page-cost-outside-the-scan.md#second-pass) took another quarter of the time outside the scan.

## Not built

A year's gaps are about 800 kB of JSON before compression, since each store is a range of its own. Differences between codes would be about
a third of that, but would change the reply's format.
