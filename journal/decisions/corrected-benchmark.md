# The corrected storm benchmark, and where 0.6.0 spends its time on it

## Problem

The benchmark was about to steer a rewrite of the read path, and it hid costs that are small beside today's 16 ms a page but not beside a target of 1.5.
All stores had nearly one version, so a list of 24,000 took 33 bytes. Analysts had no TLS and 1,000 views, which a cache of plans would hold whole. Stores reconnected in fewer round trips than a gateway, all with tickets. The oracle saw 16 of 16,950 answers.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Uneven versions | A store's version jumps at its first release after the history, by up to 17,520. One in 20 jumps by 2 billion more, which the epoch of its first claim allows. The list takes 61 kB. | Uneven versions in the history: the `prepare` of 0.6.0 cannot write them. |
| TLS | The aggregators listen on 0.0.0.0, since 0.6.0 has no TLS on a loopback listener. | A TLS proxy: the nodes would not pay. |
| 30,000 views | 30,000 draws of the same distribution: 24,723 distinct URLs, 18,378 distinct batches, 27,189 distinct queries before their ids are drawn. Each query is stored once, in 1.5 MB. A test pins the file's hash, and that of `explore`. `--mix dashboard` follows the dashboard. | Whole batches: about 4.5 MB in every executable, extrapolated. |
| Tickets | A quarter of the stores has none. That is an assumption. | |
| Totals of every answer | A total is a sum of one term for each store. Queries are grouped by range and products, and share the terms. 14,000 answers took 38 s on 8 cores, and 17,000 take 15 to 18 s on 32. | The full oracle: about 2.5 CPU s a page. It still takes one in 100. |
| Another build | That executable runs `init` and `prepare`, and builds its sums in a first start. | Linking its image with this build's storage code, which rewrites the checkpoint in this build's format. |
| Whole weeks | One oracle. The history has no weekly cells, so both rules give the same answers, and a test fails if a template gains one. | |

A client that knows no version list is a second `client.Analyst`, with every tenth page. No build sends less than the whole list yet, so it changes no byte today.
Whoever adds lists of changes must make `FetchBatch` name a known list for the first client only, without decoding replies in the window.

## The table

`storesum bench storm-hour --preset large --days 100 --fault kill --rate RATE --node-binary PATH`, with the nodes of 92780266. Six aggregators of 4 cores share an idle machine of 32 cores (AMD EPYC), its loopback and its disk.
17,720 live stores release an hour, 5,890 return with nine, and `agg-0` is killed. No answer was wrong in any run.

| | 761 pages a second, three runs | 848, one run |
|---|---|---|
| **Drain, s** (limit 0.2) | **4.3, 4.2, 4.6** | **5.0** |
| Live stores acked: half, s | 0.80, 0.76, 0.85 | 0.83 |
| 90% | 1.40, 1.35, 1.44 | 1.46 |
| The last | 1.71, 1.85, 1.85 | 1.77 |
| Returning stores acked: half, s | 2.81, 2.69, 3.23 | 3.42 |
| 90% | 3.95, 3.79, 4.20 | 4.43 |
| The last | 4.25, 4.17, 4.58 | 4.95 |
| Long tail, from 90% to the last, s | 0.30, 0.39, 0.38 | 0.53 |
| Shed handshakes | 2,234, 2,146, 3,004 | 2,795 |
| **Page: median, ms** (limit 1.7) | **12.2, 10.7, 10.4** | **13.0** |
| p99; refused | 62, 58, 67; none | 170; none |
| CPU time a page before the storm, ms | 16.0, 14.9, 14.7 | 16.1 |
| Mean page, ms: queue; barrier | 1.1, 0.8, 1.1; 3.1, 2.8, 2.9 | 5.3; 3.9 |
| Scan; encoding; network | 8.7, 7.9, 8.2; 1.2, 1.1, 1.1; 2.0, 1.6, 1.7 | 9.9; 1.3; 1.9 |
| Slowest 1%, ms: queue; barrier; scan | 10, 11, 10; 7, 9, 13; 64, 55, 58 | 159; 8; 45 |
| Those that were sent during the drain | 48%, 41%, 84% | 6% |
| **Surviving nodes' cores up to the 90%:** user code | 77%, 74%, 76% | 79% |
| Kernel, sockets and files included | 9%, 9%, 11% | 9% |
| Idle; idle while waiting for the disk | 14%, 15%, 13%; at most 1% | 12%; 0% |
| **Idle in the long tail:** `agg-2`; `agg-4` | 21%, 16%, 5%; 16%, 24%, 17% | 17%; 12% |
| The other three | 38% to 52% | 25% to 42% |
| Busy cores of the generator, of 8 that it shares with the stores | 0.86, 0.76, 0.74 | 0.93 |

The limits are [counted as before](where-the-storm-spends-its-time.md#the-limit), so the drain takes 21 to 23 times its limit, and the median page 6 to 7 times.
The cores' shares are differences of `/proc/stat`, read every 40 ms, over the cores that the nodes are pinned to. The rest is from the report.

One profile of the storm's first 4 s, at 505 pages a second, had 64% of its samples under queries and sums, 13% under replication and storage, 9% in system calls, 6% in TLS handshakes, and no collection. A sample can be in several.

### Why the last were last

- The nodes compute; they hardly wait for the disk or for each other. So each needs less work.
- The tail is under a tenth of the drain. It is on the killed node's two peers, which have its stores and handshakes too.
- At 761, the slowest pages are expensive views: their scans take 60 ms, and their queue 10.
- At 848 they queued, and 94% of them were sent outside the drain. One run at 612 had the same pattern. I did not find what stalls a node then; a collection or a rebuild of sums would fit.

### The worse runs

| `RATE` | Pages a second | Page p99 | Refused | Release to visible, p99 (target 2,000) | Drain, s (5) | CPU time a page (1.5) | Go memory, GB (2) |
|---|---|---|---|---|---|---|---|
| 3,250 | 505 | 44 | 0 | 1,468 | 4.1 | 16.6 | 4.3 |
| 3,900 | 612 | 59, 75 | 0 | 1,813, 1,689 | 4.1, 4.1 | 16.8, 16.6 | 4.6, 4.4 |
| 3,900, while the host took 22% to 34% of the cores' time | 612 | Refused | 845 | 2,696 | 9.6 | 22.9 | 4.6 |
| 4,550 | 704 | 169, 65 | 0 | 2,071, 1,827 | 5.1, 4.1 | 16.4, 16.1 | 4.6, 4.4 |
| 4,900 | 761 | 62, 58, 67 | 0 | 1,649, 1,778, 1,729 | 4.3, 4.2, 4.6 | 16.0, 14.9, 14.7 | 4.3, 4.3, 4.2 |
| 5,500 | 848 | 170 | 0 | 1,726 | 5.0 | 16.1 | 4.6 |

The rates went 505, 612, 704, 612, 704, 761, 848 on one machine, and 612, 761, 761 on another.
The first at 704 had a p99 of 169 ms, so 761 is the edge and not a safe rate. The second machine's first run lost 22% to 34% of its cores' time to the host, and refused 845 requests at 612.
In all three of that machine's runs, the nodes had rebuilt their sums before the window (see below), and so did not share those files' page cache.

## What each correction costs by itself

One run each, at 505 pages a second.

| | Reply: mean; default page, kB | Encoding, ms | Median; p99, ms | CPU time a page, ms | Drain, s |
|---|---|---|---|---|---|
| All corrections | 69; 81 | 1.1 | 10.0; 44 | 16.6 | 4.10 |
| `--uneven-versions=false` | 22; 20 | 0.7 | 10.2; 49 | 18.2 | 4.14 |
| `--tls=false` | 69; 81 | 1.0 | 9.6; 48 | 15.8 | 4.12 |

The versions triple a reply and add 0.4 ms of encoding. The differences in CPU time are within the noise: the cheaper case measured higher. In the profile, the version list's functions had 1.9% of the samples, compression 2.3%, and all TLS records 1.0%.
Tickets, the awaited catalog and the views were not measured by themselves. Handshakes had 6% of the profile, against 4% to 5% in earlier runs at higher page rates.

I expected the rate to fall to about 600. It did not move: 759 before, 761 now. The corrections add under 1 ms to 16, and a page's time no longer includes its decoding. They will be a large part of a page of 1.5 ms.

## Custom views and extracts

These have only one run, on six cores of a loaded machine, with six aggregators of 92780266, 24,000 stores and 21 days. Requests go one at a time, which costs more than under load. So only the ratios carry over.

```sh
go test ./internal/tools/bench/stormbench -run xxx -bench PageCost -benchtime 8s -stores 24000 -days 21 -baskets 1667 -aggregators 6 -cores 0 -binary PATH
```

| | Aggregators' CPU time, ms | Reply |
|---|---|---|
| A preset page | 27.0 | Median 76 kB |
| A page of `--mix explore`, over at most 21 days | 35.8 | Median 69 kB |
| An extract by store and day, of up to 504,000 rows: CSV | 1,598 | 45 MB |
| Parquet | 1,507 | 7.2 MB |

The client took 5.5 ms to send and decode a page there, which is why decoding left the window. The same run with 100 days on an idle machine is still to do.

## The generator

Between 505 and 848 pages a second it took 0.85 ms more for each page. Against a stub that returns 69 kB over TLS, at 5,000 a second on 8 cores, the page faults of the kept replies were the largest part of a profile. So the heap is touched before the window.

| 6 s from cold connections, on a busy host | Cores | Send delay, ms: median; 90%; p99 |
|---|---|---|
| Untouched heap | 3.3, 5.2 | 0.4, 461; 317, 864; 529, 1,100 |
| Touched | 4.2, 2.8 | 0.8, 0.2; 35, 2.6; 101, 59 |

It offers the rate, but those tails are too long for a p99 of 100 ms. They include the first handshakes, which a run's warm-up absorbs. Watch `send_delay_p99_ms` once a build answers thousands: the stores take about 4 of the same 8 cores in the storm.

## What failed, and what remains

- The first start of another build once ended after 20 s, before the nodes had counted their work or while they did not answer for their metrics. The cache then held incomplete sums, and every run built them again, for 150 to 200 s. That start now needs ten clean polls of every node.
- That start needs room for three copies of the sums: about 51 GB for this workload, of which 24 remain.
- Weekly breakdowns, a last year and a day's close are still not in this workload.
- The templates come from this build's folding. If that changes a day's cells, an older build's history differs, and the run fails at the stores' first deltas.
- The totals' check omits total (not like-for-like) comparisons, which depend on the chain time. The full check has them.
