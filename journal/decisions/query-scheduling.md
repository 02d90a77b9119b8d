# Routing, hedging and admission of queries

**Problem.** A dashboard query should not wait for a paused node, a long scan or a storm, and the remedy must not add load when load
is the cause. The first storm runs had a dashboard p99 of about 140 ms, with medians of 3 to 28 ms.

Storm figures are from `storesum bench storm-hour --days 30 --window 5s` (2,400 stores, folded cells), in alternating runs on an otherwise
idle 32-core machine without AVX-512, before storage had an AVX2 kernel and an index over hot layers.

## Where the time went

Timers around each step, over 8 runs: the read barrier had a p50 of 0.4 ms and a p99 of 70 to 120 ms. Scans had a p99 of 1 to 3 ms for Q1,
2 to 5 for Q5, about 10 for Q3, 22 to 38 for Q2 and 28 to 40 for Q4. The barrier is the largest term, and no routing removes it, because in a storm every replica is catching up.

## Tried

| Change | Dashboard p99, ms | Decision |
|---|---|---|
| First version: every scan calls `runtime.Gosched` each 0.25 ms; a hedge runs to its end, and may itself be hedged | 111, 114, 122, 154 | |
| Short scans never yield; long ones sleep 1 ms when no core is idle; the local scan's start cancels the hedge; no early hedge of a hedge | 76, 78, 79, 129 | Kept. Storm CPU per replica fell from 4.1 to 2.7 s, and the drain from 780 to 570 ms. Long p99 stayed near 1.1 s. |
| No early hedge of a slow local barrier (later commit, noisier host) | 95, 124, 125, 138, against 97, 100, 151, 162 with it | No difference. The hedge stays, for the case of one slow node; a quarter of the hedges won. |
| The sleep alone, against `runtime.Gosched` (later commit; shared machine, 400 days, `--rate 1500 --window 3s`) | 174, 195, 202, 623, against 193, 250, 267, 783 | Kept, on weak evidence: each side has an outlier, and three pairs without a storm (8, 22, 35 against 8, 10, 35) show no gain. It costs long queries: their p99 was 0.8 to 2.2 s, against 0.4 to 0.9 s. |

Hedges were 15% of the CPU time in a storm profile of the first version: every barrier passed 5 ms, and the peer and the local node then both scanned.

`runtime.Gosched` was the wrong tool twice. A short scan that yields goes to the back of a run queue full of ingest work. A long scan that
yields is runnable again at once, so its core never goes idle, and the runtime polls the network only when a core is idle or every 10 ms.
All runs here precede the ingest limits and spare processors of [storm-scheduling.md](storm-scheduling.md), which shorten the barrier itself.
After those, the sleep was measured again and removed; that entry has the figures.

## Load

On a shared machine (3 aggregators of 4 cores, 400 folded days, `--scenario steady`), 2,000 queries a second had a p99 of 8 to 35 ms over
four runs, and 7,000 had 126 ms with no refusal. At 16,000, 64% got no answer, and about 5,700 a second were still answered.

## The chain's median store

`coverage.through` needs every shard, also for a query of one store. The options were a request to every node per query, which makes a
one-store query cost as much as the cluster is large, or the median of the selected stores, under which a lone offline store is never behind.
The coordinator instead uses its own snapshots and the statuses that earlier responses carried, and refreshes them after 10 µs per store of
the chain: on every query in a small chain, and four times a second at 24,000 stores. A response omits a status that the sender already has.
