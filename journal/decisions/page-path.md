# A page's path in the large storm

## Problem

L is `bench storm-hour --preset large --days 100 --fault kill`. It held 236 pages a second against a target of 1,000. This entry covers everything but the scan.
Unless stated, figures are single runs on an idle virtual machine of 32 cores with `--window 8s`. That is stricter than the default of 20 s, since the drain is a larger share of the window.

## Profile

CPU seconds of the five live nodes in the storm's first 2 s, of 40 available. The frame nearest to the leaf that belongs to a part decides.

| | At the start, 238 pages a second | With group sums and the first six changes below, 560 |
|---|---|---|
| Pages' scans | 7.2 | 6.8 |
| Q6 | 4.4 | 1.4 |
| Advancing each shard's sums | 3.8 | 4.0 |
| Coordination, and in the second run the groups' upkeep | 0.7 | 4.9 |
| Handshakes | 2.8 | 2.5 |
| Gateways' sockets and messages; protocol core | 3.3; 0.2 | 3.0; 0.2 |
| Joins and log | 2.7 | 2.0 |
| gRPC; scheduler | 1.7; 1.2 | 1.6; 1.2 |
| Coverage, flags, postings, left-out stores | 1.1 | 2.1 |
| Statuses | 0.4 | 0.7 |
| Rows; tables' codec | 0.4; 0.4 | 0.7; 0.5 |
| Packing and gzip | 0.5 | 0.9 |
| Collector | 0.6 | 0.1 |
| All | 32.4 | 34.1 |

Ingest takes about 8 of the 20 cores at the peak. So 1,000 pages a second leave 12 ms for a page with no idle time. Outside its scan a page cost about 12 ms in the first run and 6 in the second, in a dozen parts of under 1 ms each.
The query generator used 1.1 cores at 560 pages a second, and is no limit.

## Each change

At 312 pages a second, in this order. The host's wait is the time for which the virtual CPUs waited for real ones, over two runs. **It fell while the switches were added, so these runs prove no gain of huge pages or of the load header alone.**

| Variant | p99, ms | Refused | Visible p99 | Collector, CPU s | Host's wait, s |
|---|---|---|---|---|---|
| At the start | 366 | 0 | 1,929 | 0 | 65 |
| Coverage by schedule; shared versions and gap lists | Refused | 65 | 2,331 | 0.8 | 63 |
| And huge pages for the heap | 420 | 0 | 2,478 | 2.0 | 63 |
| And `Storesum-Load` (A) | 93 | 0 | 1,612 | 0.5 | 14 |
| A without pacing | 229 | 0 | 1,727 | 1.6 | 14 |
| A with probes 4 ms apart and commits after 8 ms | 79 | 0 | 1,736 | 0 | 5 |
| A without parallel or early scans | 137 | 0 | 1,787 | 1.2 | 5 |

| Change | Reason, and its own gain |
|---|---|
| Coverage by schedule; shared versions and gap lists; no bounds for a sort key | Flags fell from 0.56 to 0.16 CPU s, and versions with tags from 0.16 to 0.03. Coverage itself stayed at 0.4, against our expectation. |
| Huge pages for the heap | Clearing fresh memory was 1.2 CPU s. No gain was isolated. A heap mapping loses its advice when Go maps it, so the heap is grown once at the start. |
| `Storesum-Load` | Each survivor answers half of its group's sub-queries, which no client sees. By calculation it takes 15% off their load. Only the Go client reads it. |
| Shared probes and commits on a busy node | About 0.7 of 33 CPU s. The kept version spaces probes by 2 ms, from six queries in progress, and delays commits only with a query for each core. |
| Up to 3 GiB between collections | A collection costs 0.5 CPU s: 1.2 million objects, and 9,000 goroutines' stacks, which are 30%. In the last four runs above, the p99 follows the collector's time. The runtime's memory grew from 2.7 to 4.3 GB, group sums included. |
| A small backlog is a burst for longer; later rounds go first | 25 ms for 1 s caused refusals, although a storm's peak lasts 2 s. Not timed alone. |
| An index of attribute values | Selecting a district took 2.3 of 36 CPU s under `--mix managers`. |
| The chain's time reads the sums' snapshots; one build of each status | It rebuilt statuses from newer snapshots than the scans had: 1.0 CPU s under that mix. |
| The backlog runs at an eighth of its pace while live pushes wait | It has three times the store-hours of the live stores, and drained in 2.8 of its 10 s. Not timed alone. |

Pacing stays: the one pair with equal waits of the host had a p99 of 93 with it and 229 without, and no worse visibility. The second also had more collections.

## From 730 to 990 pages a second

With group sums and all of the above, commit `f149b4ce` had a p99 of 150, 124 and 83 at 558 pages a second, and of 97, 143 and 144 at 729 (`--window 12s`). Nearly all slow pages came within the storm's first 1.5 s.
The page path had no function over 7%, so we moved other work out of that peak. These runs have the default window and offer 992 pages a second. Those with one letter alternated.

| Build | Page p99 | Refused | Visible p99 | Drain, s | Host's wait, s |
|---|---|---|---|---|---|
| A: `f149b4ce` | Refused | 529, 300, 263 | 1,856, 1,809, 1,858 | 5.2, 5.7, 5.0 | 11, 8, 1 |
| A: the first five changes below, with drain times of 1.4 and 5 s | 181, 236, 103 | 0 | 1,924, 2,126, 2,108 | 4.6, 5.7, 5.1 | 3, 13, 2 |
| B: drain times of 1.3 and 7 s (`068eaa0d`) | 110, 92, 122 | 0 | 1,943, 1,852, 1,998 | 6.4, 5.4, 6.6 | Unknown, 43, 62 |
| B: and another load header | Refused | 477, 862, 718 | 2,244, 2,246, 2,271 | 7.0, 8.4, 8.2 | Unknown, 78, 89 |

The p99 of 181 came with a generator that was 60 ms late. That of 236 came from one second, 5 s into the drain, which we take for a collection. A change's own gain is from the profiles of A, in CPU seconds of the first 2 s.

| Change | Its own gain |
|---|---|
| Handshakes wait at a peak | 2.9 to 1.45. We had rejected this, since the server cannot tell a live store from one that was offline. It need not: a live store fails over to its standby connection. |
| The groups' background upkeep waits at a peak | 1.5 to 0.35, with the next row |
| [Merged changes](group-sums.md#merging-changes) | Applying changes in reads fell from 1.7 to 1.1, although reads took over the deferred work. |
| No early scan on a busy node that is publishing | None that we could see: scans took 12.2 before and 12.4 after, for more answered pages. |
| Recycled buckets and bitmaps; an early collection every 2 s in place of 5 | Allocation stayed at 2.5. No profile of a peak had a collection, before or after. |
| A longer drain of the backlog | Row B against the second row, on different hosts: no slow second remained after the peak. |

**The load header was a wrong guess.** The two survivors of the killed node's group used 15% more CPU than the others. `Storesum-Load` counts requests that wait for a peer, so a slow survivor makes the other nodes look busy.
We reported three times the mean number of permit holders and waiters instead, smoothed over 40 ms. The imbalance fell to about 10%, but every run refused pages. We suppose that the later signal made the client overshoot, and did not test that.

What limits the rate now is the survivors, at 3.4 to 3.7 of their 4 cores throughout the drain. A page costs the cluster about 11 ms under this load. A collection costs 0.5 CPU s, and uses every spare processor, so it stops a node's pages for over 100 ms.
Avoiding one for the whole drain would take over 5 GiB of headroom, which we did not try. Nor did we try profile-guided optimization.

## Not built

- **Peers' calls and probes on frames.** We estimate 1 ms a page. It needs its own keep-alive and backoff, and gRPC beside it for an upgrade.
- **Ingest as a separate process.** The barrier's mean was 5 to 6 ms, and 16 to 33 among the slowest pages, but with 83% or more of the cores in use. Its p99 with spare cores was not measured. A process would take the gateways' connections out of the pages' collections.
- **A cache of panels.** At the storm's peak nearly every page has new versions, and that peak sets the rate.
- **Pushes in order of shard** was our first idea, and already existed.

## The published runs

We took the runs at 992 pages a second to mean that 900 would hold, and chose 898 and 1,000 for the published series. Both missed in all three runs, on a host where c5e1586 was also 1.5 to 2.5 times slower than before.
The slow pages had queued for 250 to 900 ms. A second series held 612 and 759. Time ran out before the two commits could alternate, so a regression after `068eaa0d` is not excluded. That comparison is the first thing to run.
