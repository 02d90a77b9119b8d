# One slow disk

## Problem

With an fsync of 200 ms on one of three nodes, releases were visible after 5.8 s in place of 0.8. That node acks only after its own sync, and admitted 160 KiB at a time, so its stores waited for 13 rounds of 0.4 s.
The other two were a healthy majority, but got a delta only once the slow node had admitted it. The [delay](slow-nodes.md) ignored the disk, so no gateway left.

## Decision

`latency.Syncs` has the shorter of the last two syncs, for 2 s. It is used twice:

- **The window grows with it,** by 160 KiB for each 8 ms, up to 4 MiB, and opens at 10 MB/s, which is about what the cores can join. A link's rate of opening is four times that. A disk under 8 ms changes nothing.
- **It is part of the node's delay,** so the existing mark sends queries and gateways elsewhere, and the peers stop waiting for its writes. Disks that are all slow mark nobody.

One stall is not enough, since healthy disks have them and a redirect lasts 5 minutes. The sample expires because a node without writes would otherwise stay marked for up to an hour. The price is two syncs at the start of each storm.

## Figures

Three nodes of one core, 3,000 stores, 148 pages a second, and 200 ms added to one node's syncs by `strace`. One run each, on a loaded machine. Neither refused a request.

| | Visible p99, ms | Live ack p99 | Drain | Page p99 | Redirects |
|---|---|---|---|---|---|
| Before | 2,455 | 2,894 | 3,781 | 118 | 0 |
| After | 804 | 584 | 1,409 | 129 | 1,017 |

The two uses were not timed apart. An earlier prototype with only a fixed window of 2 MiB, at twice this size, was visible in 0.83 s, with a page p99 of 309 ms against 146 to 200.

## What failed

The first version also counted the time since the last write had ended, so that the first slow sync would widen the window before its end. On saturated cores that time is the queue of joins, and a wider window lengthens it.
A week's backlog then refused 1,764 requests, against 684 without this change (one run each). Only the duration of the sync itself counts now.

## Limits

A sync that hangs gives no sample, so the node keeps its gateways until `diskTimeout` (10 s), as before.
