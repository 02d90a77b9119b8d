# Windows, probes and timeouts across sites

## Problem

With round trips of 30, 50 and 70 ms between aggregators, four constants that suit one site became limits.

| Constant | Effect at 70 ms |
|---|---|
| A push window of 160 KiB | A push stays in it for two round trips, so a node replicated about 1 MB/s. |
| 16 fetches at once on a recovering node | 2,400 stores took 150 round trips. |
| Three probes in flight | A barrier waited for a free probe, and then for its round trip: 119 ms in the tail. |
| A stall timeout of 30 ms | Every peer always counted as stalled. |

## Decision

Each is now a function of the least round trip of the last 30 to 60 s. A mean would count a storm's queues as distance, widen the window, and so lengthen the queues.
Within one site the minimum is under a tick, and every value stays as it was.

## Figures

`bench storm-hour --days 14 --site-round-trips 30ms,50ms,70ms`, one run each on an idle machine of 32 cores. The changes were measured together; the last column is the one that each figure depends on, by reasoning.

| | Before (5452120e) | After (d77f444a) | Change |
|---|---|---|---|
| Site killed: page p50; p99, ms | 77; 125 | 77; 88 | More probes in flight, 2 ms apart |
| Its barrier in the slowest 1%, ms | 119 | 74 | Likewise. One round trip, 70, is the limit. |
| Drain; visible p99, s | 3.56; 2.19 | 2.60; 1.21 | Push window |
| The site's return to `/readyz`, s | 6.91 | 1.76 | Fetch window |
| No fault, 8 s window: page p99, ms; drain, s; visible, s | 71; 2.69; 1.43 | 64; 1.52; 0.83 | |

Visible stayed over 1 s. The likely cause is [ingest pacing](ingest-pacing.md), which spreads the live queue over 1.1 s while any query is in progress; across sites one always is, although it only
waits for the network. Such a query no longer counts. Three later runs with a killed site, which include other changes too, gave a page p99 of 82.7, 83.7 and 83.1 ms,
a drain of 0.62, 0.52 and 0.66 s, visible in 0.36, 0.41 and 0.42 s, and a return in 1.18, 1.79 and 1.29 s. Nothing was refused, and the 470 checked answers were right.

## Not built

- **Several fetches in one message.** The limit was the number in flight, and gRPC already joins queued messages into one write. It would also need a fallback for older peers.
- **A fixed window of 4 MiB.** In one site it undoes [the reason for the window](peer-batching.md).
- **A wider fetch window for an empty disk.** A store's size is unknown until it arrives, and 512 whole histories could exceed the memory.

## Left open

A transfer's own window starts at 24 KiB and doubles each round trip, which by calculation costs the backlog about 0.5 s at 70 ms. The preference for the coordinator's zone has a unit test, but no timing with two replica groups.
