# Pacing ingest while pages wait

## Problem

A storm took as many cores as it could get, although its data has 2 s to become visible and its backlog 10 s.
A prototype with fixed rates cut the barrier's p99 from 41 to 14 ms at 2,400 stores, but its constants fitted only that storm.

## Rule

While a query is in progress, a queue advances at the lowest rate that drains its peak length within 1.1 s (live) or 4 s (backlog), and at least at 3 MiB/s. Otherwise it advances as fast as its window allows.
Ingest thus has a guaranteed share, and idle cores are never left unused. A rate in proportion to the current length was rejected on paper: it decays with the queue.

At 24,000 stores nine hours of a store are under 12 KiB, so by size alone the offline stores shared the live queue. A push that advances a store by over three hours is now backlog.

## Roofline

One survivor's CPU seconds for a storm of 12,000 stores on three aggregators, which is a node's share of 24,000 on six. There were no pages, and the machine was busy.

| Handshakes | Sums | Gateways' messages | Joins | Collector | Protocol core | Until the drain, in all |
|---|---|---|---|---|---|---|
| 0.9 | 0.7 | 0.5 | 0.4 | 0.4 | 0.35 | 3.7 to 4.0 |

We estimate 2.2 s for the live stores. So visibility in 2 s needs 1.1 cores whatever the pace, and only the backlog has slack.

## First measurement

`--preset large --days 30 --fault kill --window 8s` on an idle machine, one run each, before any page became cheaper. Each pair is without; with pacing, in ms. The second build also ran the simulated stores at a lower priority.

| Pages offered a second | Page p99 | Median in the drain | Refused | Visible p99 | Drain |
|---|---|---|---|---|---|
| 195 | 1,837; 2,213 | 132; 122 | 3; 4 | 2,143; 2,553 | 3,022; 3,935 |
| 306 | Refused | 482; 454 | 384; 428 | 1,893; 2,167 | 2,921; 3,334 |
| 80, with `--offline-stores 23000` | 1,513; 1,431 | 74; 62 | 2; 2 | 1,794; 1,846 | 8,828; 9,076 |

**Pacing gained nothing there, and cost up to 400 ms of visibility.** We had expected ingest to fill the cores. But a node went from 2.0 cores to 3.8 in the drain, and a profile showed scans as the largest part: pages get dearer while snapshots change.
The slowest pages spent 2 to 4 s in the scan, and some were refused as bulk work, so the estimate had queued them behind Q6.

Handshakes are limited by ingest's permits, and are not paced. Ingest as a separate process was not built, although the barrier's mean was 15 to 19 ms: it adds no core to a saturated node.

## One permit or two

A node that is never idle gives ingest a second permit after a wait of 100 ms. We tried to grant it only while requests are refused. The command is the same, after the first cuts of the page cost. Each pair is as it is; with that change.

| Pages offered a second | Page p99 | Refused | Mean barrier | Visible p99 | Drain |
|---|---|---|---|---|---|
| 306 | 499; refused | 0; 120 | 17; 15 | 2,493; 2,509 | 4,254; 4,246 |
| 505 | Refused | 1,234; 928 | 23; 21 | 2,307; 2,493 | 4,319; 4,149 |
| 80, with `--offline-stores 23000` | 111; 170 | 0; 0 | 4; 6 | 1,682; 1,294 | 13,504; 12,799 |

It gained nothing, and was dropped. At 306 pages a second the nodes use 2.1 to 3.2 cores before the storm, so the pages' CPU time is still the bottleneck. The query generator used at most 1.1 cores.
Visibility misses its 2 s. The next variant to measure is a live queue that is not paced.
