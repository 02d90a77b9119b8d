# Scale-out on separate machines

The first release's figures are in [first-release-figures.md](first-release-figures.md#on-separate-machines). This page has the runs that led there.

## Set-up

Virtual machines on AMD EPYC hosts (family 26, AVX-512) with other tenants: aggregators with 4 cores and 16 GiB, load machines with 8 cores.
The network is a user-space tunnel. A TCP connect took 1.6 ms at best and 2.5 ms at the median, and the tunnel took about half a core of a busy node.
Equal shares of one load cost between 1.4 and 2.3 cores on different nodes. Each row below is one run unless it says otherwise, so a difference under about a third may be noise.

"Large" is `--preset large --days 30`: 24,000 stores. Times are in ms unless they have a unit.

## 1. A history larger than memory

The reference history is 22 GB, on nodes with 16 GiB. A machine with 125 GiB had hidden that. The disk's readahead was 8 MiB, so each fault on a rollup read its whole
4.6 MB segment, and one node read 19 GB in a minute. Segments are now mapped with `MADV_RANDOM`. A rollup's table, or the whole file for a read of stores' cells, is prefetched at most once a minute.

| | 400-day query, slowest | Refused |
|---|---|---|
| Before | Timed out at 10 s | 3 |
| After, empty page cache | 1,822 | 0 |
| After, second run | 52 | 0 |

## 2. The large storm collapsed

| Step | Aggregators, queries/s | Dashboard p99 | Drain | Refused | Storm CPU |
|---|---|---|---|---|---|
| First run | 3, 500 | | Not after 100 s | | |
| First run | 6, 500 | 3,735 | 18.7 s | 45 | 51 s |
| Started handshakes go first | 3, 200 | 1,301 | 29.3 s | 18 | 80 s |
| The same | 6, 500 | 1,065 | 12.9 s | 0 | 35 s |
| Stores on four load machines, queries on a fifth | 6, 500 | 10,000 | 27.3 s | 9,557 | 69 s |
| Pending messages at growing intervals | 6, 500 | 991 | 6.2 s | 0 | 18 s |
| Also a fixed gateway window, and a shorter lock queue | 6, 500 | 714 | 4.6 s | 0 | 14 s |
| The same with `GOGC=400` (dropped) | 6, 500 | 1,069 | 8.5 s | 0 | 23 s |

- **Handshakes.** A handshake gave up its slot at each read and queued again behind all others, so thousands advanced together and passed the gateways' 3 s timeout together.
  The three nodes logged 108,000 failed handshakes for 6,000 stores. Now a started handshake goes first, and a new one that waits 1.5 s is closed before any work is spent on it.
- **The load machine was part of the result.** 24,000 sync clients kept its 8 cores 95% busy, and queries left up to 244 ms late. Spreading the stores made the product's result
  *worse*, because the saturated generator had been pacing the storm.
- **Pending messages** were the largest term. Each queued push got one every 250 ms, so a queue of 3,000 cost up to 12,000 messages a second, and the longer the queue, the slower it drained.
- **gRPC's bandwidth estimation** made each gateway answer an ack with a ping. **The core's lock** had thousands of gateways queued ahead of probes, and each waiting query took it every 5 ms.
  These two were measured only together. The pending row also includes a change of the credits from [storm-scheduling.md](storm-scheduling.md).

## 3. Constants that assumed a loopback network

| Change | Measure | Before | After |
|---|---|---|---|
| The client's probe deadline follows the round trip | Requests per query, large on 6 | 1.10 | 1.00 |
| A sub-query is hedged after 3 times the usual duration, not after 5 ms | Not measured by itself | | |
| Long scans run at niceness 10 | p99 at 2,000 queries/s, large on 6 | 66 before both hedge changes; 73 with them and `GOGC=400`; 85 with them and `GOMAXPROCS=4` | 54 |

The run that would have isolated the niceness was invalid (see below), so that gain is likely but not established.

The ingest credits covered an fsync but not a network round trip. Reference chain, `--window 12s`, before announcements:

| Live, backlog credit | `GOGC` | Storm p99 | Visibility p99 | Drain |
|---|---|---|---|---|
| 48 KiB, one push | 100 | 116 | 865 | 1,325 |
| 48 KiB, one push | 400 | 67 | 1,024 | 1,750 |
| 128 KiB, 64 KiB | 400 | 71 | 579 | 807 |
| 256 KiB, 160 KiB | 400 | 201 | 676 | 776 |
| 128 KiB, 160 KiB | 100 | 66 | 704 | 1,134 |

The credits now grow by their base value for each millisecond of the lowest round trip between replicas, which changes nothing on one machine.

## 4. The rate on 12 aggregators

At 3,000 queries/s a sub-query waited 8 ms for its barrier and scanned for 1.2 ms, on nodes that were about 70% busy. The variants alternated every 10 s in the same processes, two runs each.

| Variant | p99 |
|---|---|
| None | 66, 68 |
| At most 3 short scans at once, to keep cores free for probes | 72, 75 |
| Up to 3 probes in flight, so that a barrier need not wait for the previous round | 67, 62 |
| Both | 74, 69 |

Both guesses were wrong, and neither change was kept. A third was that one load machine limited the rate: the same rate from four machines had a p99 of 137 to 155.

A second series, the same way:

| Variant | p99 |
|---|---|
| None | 66, 72 |
| The client and the coordinator prefer the replica with fewer requests in progress (kept) | **44, 52** |
| `GOGC=800` | 105, 104 |
| Both | 165, 43 |

A query waits for the slowest of four nodes, and at any moment some node is running a long scan or is slowed by its host. Random choice kept sending to it.
The larger heap was worse in three of four runs, probably because each switch made the VM fault in 600 MB of new memory.

## 5. Pacing ingest by the barrier's latency (dropped)

The large storm still saturates the cores, so we tried feedback: while a barrier had recently taken 15 ms more than two round trips, each lane and the handshakes started one item per 5 ms.

| Large on 6, 500 queries/s | p50 | p99 | Visibility p99 | Drain |
|---|---|---|---|---|
| Without | 107 | 820 | 4,828 | 5,354 |
| With | 28 | 626 | 4,721 | 10,000 |

It doubled the drain and left most of the p99. The likely reason, not confirmed: each node reads 3,000 pushes and accepts 1,000 connections at once, before any admission applies.

## 6. Overload remains

With all the changes kept, the large storm on 3 aggregators at 500 queries/s had still not drained after 90 s, and one node had refused 205,000 handshakes. At 2,000 queries/s on 6, it
drained in 33 s and about 4 queries in 5 were refused. A saturated node answers far fewer queries than it could. Not tried: a limit below 512 queries in progress, and a longer gateway backoff after a refused handshake.

Ten times the cells (14 days, 3 aggregators) had a p99 of 653 and a drain of 14.3 s before this work, and 594 and 18.6 s after it, with other changes in between. Q6 timed out in both.

## Invalid runs

My scripts restarted aggregators on a fixed schedule, and in two series the slot was shorter than a run.

- Three reference runs had all three replicas put back on the original history in mid-run. Two of them reported 1,020 and 696 answers whose versions went back, which is the check doing its job; the third stopped with an error.
- The first two runs of a series on 6 aggregators, and four on 3, lost their aggregators in mid-run.
- Two reference runs did not start, because the stores were not connected by the scheduled time, and one rate search on 3 aggregators was cut short.
- The first two rate searches at the reference size reported 469 queries/s. Their first step (500/s) failed with a p99 of 159 and 125 just after 2,400 stores had disconnected, while 469/s had 14 and 18.
  The search now waits 2 s first.

## What still grows with stores and nodes

- A sub-query returns the whole status of each shard that has changed, about 7 bytes a store. In the large storm that is every shard on every sub-query, and building, encoding and decoding statuses
  took about a tenth of the CPU. Sending only the changed stores needs a history of statuses for each pair of nodes. Not built.
- An answer's version list is 2 bytes a store, 48 KB for the large chain.
- A chain-wide query needs one sub-query and one barrier in each replica group, so a dashboard query costs about 4 ms of CPU on 3 aggregators and 7 ms on 12, tunnel excluded.
- A scan reads one rollup for each shard and day: 1,440 for 30 days of the large chain. There are no multi-day rollups.
