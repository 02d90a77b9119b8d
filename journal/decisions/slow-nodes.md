# Leaving a slow node

## Problem

A node that answers probes, but slowly or over a bad link to its peers, kept its share of the pages and its gateways, and so set the p99.

## Options

Only the last was built.

| Who decides | Assessment |
|---|---|
| Each client ranks nodes by the latency of its answers | A year's scan looks like a slow node. A browser has too few samples, and a gateway one an hour. |
| The peers tell the node | Their verdict crosses the link that is slow. At 2 Mbit/s it waits seconds behind a storm's forwards. |
| The node compares its delay with a fixed limit | Distance and overload would mark all nodes at once. |
| **The node compares its delay with the others' last reports** | It needs no new message when a link jams, and an even overload marks nobody. |

The delay counts a reply from the moment that it is overdue. It also counts late ticks: a process that runs for 10 ms of each 100 sends a probe and gets its reply within one of those spells.

The Go client treats the mark as 16 pending queries and not as an outage, so a wrong mark under overload loses no capacity. It now also picks the least loaded of all nodes, where it compared two.

## Figures

`bench storm-hour --days 14 --fault F`, one run each on an idle machine of 32 cores, before (5452120e) and after (d77f444a). No answer was wrong. The parts were not measured separately.

| Fault | Page p99, ms | Drain, s | Visible p99, s | Refused |
|---|---|---|---|---|
| `none` | 19.5, 21.0 | 0.68, 0.67 | 0.33, 0.35 | 0, 0 |
| `throttle` | 198, 21.5 | 1.33, **1.88** | 0.70, 0.60 | 0, 0 |
| `delay` | 832, 19.3 | 8.43, 0.93 | 5.16, 0.84 | 0, 0 |
| `narrow` | 1,570, 20.3 | 1.37, 0.91 | 1.24, 0.63 | 3, 0 |

The drain under `throttle` got worse in this run, and better (2.30 to 1.17 s) in one on 4 shared cores. The cause is not traced.

## What failed

- The browser recorded the mark and reordered its list, but started with the old first address. A test with a really throttled process found that.
- Gateways first returned to their replica after one to two minutes. That broke the test that a failover costs no further handshake, and would fall within a rolling restart. It is now 5 to 10.
- The client's liveness probe was `/readyz`, which now waits for a quorum. It uses `/healthz`, and `/readyz` only for a node that was down.

## Repeated runs

At 858b181a the page p99 was 18.5, 15.1 and 17.8 ms without a fault, 16.4 and 17.6 under `throttle`, 26.7 and 16.8 under `delay`, and **517** and 24.3 under `narrow`. The time for a third run of each fault was lacking.
So the single run above was not representative of `narrow`. The slow run's pages were not saved. A run has under 1,000 pages, so fewer than ten decide its p99.
Those that reach the node between the jam and its mark would be enough, but that is a guess: keep `slowest_pages` when repeating it.

## Runs that the manual of 0.6.0 listed

On one idle machine of 32 cores, `storesum bench storm-hour --days 14` gave these figures, with each run listed or as the range of three. Sites are `--site-round-trips 30ms,50ms,70ms`. No page was refused.

| Case | Page p99, ms | Drain, s | Release to visible p99, s |
|---|---|---|---|
| One site | 18.5, 15.1, 17.8 | 0.69, 0.71, 0.67 | 0.44, 0.37, 0.37 |
| One site, `--fault throttle` | 16.4, 17.6 | 1.57, 1.87 | 0.58, 0.61 |
| One site, `--fault delay` | 26.7, 16.8 | 0.94, 0.91 | 0.80, 0.88 |
| One site, `--fault narrow` | **517**, 24.3 | 0.77, 0.89 | 0.63, 0.73 |
| Sites, `--window 8s` | 64 | 1.5 | 0.83 |
| Sites, `--fault kill`. The site is ready 1.2 to 1.8 s after its restart. | 83 to 84 | 0.52 to 0.66 | 0.36 to 0.42 |

The rows of one site are of commit 858b181a, with `--check-every 25`. The target for a slow node is twice the p99 without it, which one run of `narrow` missed.
