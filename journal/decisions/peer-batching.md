# Cutting the storm's cost between peers

## Problem

Narrow credits (48 KiB of live pushes and one backlog push) bought the query p99 with a slow drain ([storm-scheduling.md](storm-scheduling.md)). They also made the work dearer:
with few pushes in flight, nothing shares a message, a wake-up or an fsync.

All runs: `storesum bench storm-hour --days 30 --window 3s --mix queries`, variants in turn. The 32-core machine was shared, with a load average of 34 to 108, so
**the times are not those of an idle machine, and differences under a third are noise**. Medians of five, in ms. The message counts, which load changes little, are from
a second series: messages other than probes and their replies that one replica sent in a whole run.

| Each row adds one change | Messages | Storm CPU, s | Visibility p99 | Drain | Query p99 in the drain |
|---|---|---|---|---|---|
| Credits of 48 KiB and one push | 8,500 to 11,000 | 2.13 | 703 | 953 | 36 |
| Windows of 160 KiB; the backlog yields to live pushes | 6,200 to 7,100 | 1.66 | 428 | 569 | 40 |
| Forwards share a message with each other and with the status | 4,500 to 5,400 | 1.69 | 413 | 522 | 42 |
| A busy replica sends once in 2 ms (kept) | 3,300 to 4,300 | 1.58 | 429 | 583 | 51 |
| *The kept row, but the backlog does not yield* | 3,200 to 4,400 | 1.58 | 636 | 694 | 56 |
| *The kept row, with windows of 512 KiB* | | 1.57 | 366 | 491 | 112 |

Wrong guess: that batching messages would be the large gain. It removes 60% of the messages together with the windows, but its own effect on CPU and time is inside this noise.
The protocol core is 4% of the storm's CPU; joins, rollups, handshakes and queries are the rest. We kept it for networks where a packet costs more than on loopback; that is not measured.

Wrong guess: that the window could go altogether. At 512 KiB the drain gains a sixth and the query p99 doubles, and queries come first.

## A paused replica

Each write used to wait 40 ms for a paused peer, during the 600 ms in which it still counted as responsive. Now the first writes wait 30 ms and later ones not at all (scenario `w3-paused-replica`).
A peer that is sending gets 150 ms, because wider windows put replicas further apart, and announcing without one makes its barriers wait for its write queue.

The larger term is at the gateways. One that wrongly suspected a busy replica had used its one short timeout, and then dialled the paused one with a timeout of over 3 s. The connect timeout is now short twice.
`--fault pause`, four alternating runs, load average 42 to 58:

| | Visibility p99 | Drain |
|---|---|---|
| Short once | 4,771, 4,223, 4,041, 4,102 | 5,735, 5,724, 4,416, 4,617 |
| Short twice | 1,930, 1,551, 885, 864 | 5,761, 4,843, 2,043, 2,132 |

A few stores still take seconds, probably by reaching the paused replica on a third attempt. Dialling two replicas at once would remove that; not built.

## Not measured by themselves

- Every 250 ms, the core visited every store under its lock. It now visits only those with a request, or that are unready or behind. Statuses already carried only changed entries.
- A barrier used to wait for the probe in flight before sending its own, up to two round trips. Three probes may now be in flight. At saturation that had gained nothing ([scale-out.md](scale-out.md)); it is for the ordinary rate on a 2.5 ms network.
- Packing the entries into bytes was dropped on an estimate: about 4 ms of CPU for a whole storm.
