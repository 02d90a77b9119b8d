# Where the storm spends its time

## The job

```sh
storesum bench storm-hour --preset large --days 100 --fault kill --rate RATE --check-every 1000 --json --profile-dir profiles
```

24,000 stores and six aggregators of 4 cores, at `819eff47`. At once, 17,720 live stores release an hour, 5,890 return from nine hours offline, and `agg-0` is killed.
`RATE` 4,900 offers 759 pages a second, the highest rate that has held. 6,470 offers the target of 1,000, to push past that.

**No cluster was available, so all of it ran on one machine of 32 cores** (AMD EPYC, 128 GiB), the largest at hand. The network is loopback, and the six nodes share one disk. The history has 100 days, not the default 400.
The two rates alternated. Each cell lists three runs in order. No checked answer was wrong (17 or 22 a run).

## The table

| | 759 pages a second | 1,000 pages a second |
|---|---|---|
| Wait of the virtual cores for the host's, s | 77, 60, 5 | 49, 35, 2 |
| **Drain: until every store is visible, s** | **6.0, 4.8, 4.2** | **6.9, 5.3, 5.3** |
| Its [limit](#the-limit), s | 0.2 | 0.2 |
| Live stores acked: half, s | 0.92, 0.91, 0.89 | 0.89, 0.89, 0.89 |
| 90% | 1.75, 1.71, 1.55 | 1.57, 1.59, 1.63 |
| The last | 2.19, 2.14, 1.92 | 2.21, 2.02, 2.05 |
| Returning stores acked: half, s | 3.71, 3.29, 2.87 | 4.29, 3.82, 3.98 |
| 90% | 5.17, 4.43, 3.64 | 5.63, 4.89, 4.85 |
| The last | 5.99, 4.81, 4.16 | 6.88, 5.30, 5.28 |
| Long tail, from 90% to the last, s | 0.82, 0.38, 0.52 | 1.25, 0.41, 0.43 |
| **Page: median, ms** (limit 1.7) | **15.6, 14.0, 11.4** | **18.9, 15.1, 13.4** |
| p99 (target 100) | 148, 111, 68 | Refused, 123, 171 |
| Requests refused | 0, 0, 0 | 416, 0, 0 |
| Mean page, ms: queue; read barrier | 5.3, 2.7, 1.1; 5.6, 4.5, 3.1 | 16.3, 5.1, 8.1; 5.8, 4.6, 4.8 |
| Scan; encoding; network and client | 11.7, 10.5, 8.6; 0.9, 0.8, 0.7; 3.2, 3.0, 2.6 | 12.8, 10.4, 9.8; 0.9, 0.8, 0.8; 4.8, 2.8, 2.7 |
| Slowest 1% of answered pages, ms: queue; barrier | 78, 35, 13; 28, 30, 18 | 323, 69, 137; 32, 16, 26 |
| Scan | 75, 64, 57 | 47, 62, 53 |
| Those of the slowest 1% that were sent during the drain | 97%, 96%, 82% | 100%, 48%, 97% |
| **The nodes' cores up to the 90%**, over nodes and runs: user code | 71% to 83% | 73% to 86% |
| Kernel, sockets and files included | 8% to 10% | 7% to 8% |
| Idle | 9% to 21% | 6% to 19% |
| Time with any thread waiting for the disk | 2% to 16% | 2% to 8% |
| **In the long tail:** busy cores of `agg-2` and `agg-4` | 73% to 91% | 75% to 91% |
| Of the other three | 53% to 81% | 58% to 80% |
| **CPU time of the first 2 s:** queries and the upkeep of their sums | 67%, 66%, 63% | 67%, 67%, 69% |
| That upkeep alone | 9%, 9%, 8% | 8%, 8%, 8% |
| Storage and replication | 13%, 13%, 13% | 12%, 12%, 11% |
| Sending and receiving on sockets | 5%, 5%, 6% | 5%, 5%, 5% |
| TLS handshakes | 4%, 4%, 5% | 4%, 4%, 4% |
| File calls | Under 1% | Under 1% |
| Busy cores of a node before the storm, of 4 | 1.8 to 2.3 | 2.2 to 2.6 |

A first run at each rate was a warm-up, and both were worse. That at 759 had just written the history, waited 414 s for the host, and refused 295 requests. That at 1,000 refused 308.
The profiles and the sampling ran during every run, so these runs replace no [published figure](../../docs/internals/performance.md).

## The limit

It is counted from the rates that were measured on this kind of machine, for five surviving nodes of 4 cores.

| Work | Count | Time |
|---|---|---|
| Pages | 1.7 ms each for HTTP, planning, rows and compression. The values themselves take under 0.02 ms. | 1.3 to 1.7 of the 20 cores |
| Handshakes | 5,890 returning stores, and the 2,950 live ones of the killed node, at 2,500 a second for each core | 0.19 s on the other cores |
| Log | 19.4 MB of deltas, 2.5 times, at 550 MB/s | 0.09 s, meanwhile |
| Joins | 2.3 million cells, 2.5 times, at 40 bytes and 41 GB/s | Under 0.01 s |

So the drain takes 21 to 34 times its limit, and the median page 7 to 11 times. Neither is near the aim of twice.

## Why the last were last

- **The machines are busy; they do not wait.** Up to the 90%, at least 79% of every node's cores run. Sending takes about 5% of that. Disk waits overlap with it.
- **The returning stores are last by design.** Their backlog [yields](storm-scheduling.md) to pages and to live stores, and pages take half of the cores even before the storm.
- **The tail is more work, caused by the fault.** It is 8% to 18% of the drain. `agg-2` and `agg-4` stay busy in it and write more, while the others slow down. By the placement they are the killed node's two peers; that was not traced store by store.
- **The slowest pages queue during the drain.** At 1,000 a second the queue is their largest part in every run. Their scans take about 60 ms at either rate.
- **The host matters as much as the rate.** At 759, the drain and the p99 follow its wait.

## What stands in the way

Each node has to get less to do; spreading the tail would gain under a fifth. A page costs about 16 ms of CPU time before the storm (12 cores for 759), against 1.7, in [many small parts](page-path.md).
One lead is new: up to the 90%, the kernel charges each node with 260 to 410 MB of writes, for under 10 MB of deltas. It counts whole dirtied folios, so the bytes that reach the disk may be far fewer. That was not examined.
No speed work followed, since bugs that lose data were still open.

## Method

The acks and the pages are from the report, which gained a 90th percentile for this. The CPU shares are `go tool pprof -focus` over the five profiles; a sample can be in several rows.
A script read `/proc` about every 20 ms from the storm's start: each node's `utime` and `stime`, its `write_bytes`, and whether any of its threads was in state `D`. It took the differences at the returning stores' 90% and at the drain's end.
