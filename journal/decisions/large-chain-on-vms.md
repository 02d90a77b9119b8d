# 24,000 stores on virtual machines

## Problem

The last figures at this size were from the second release, with 30 days and no fault, and the scale-out ratio was an estimate from CPU time.

## Set-up

`--preset large` on aggregators of 4 cores and 16 GiB, with four 8-core machines for the stores and one for the queries. In a run without stores, all five send
queries. Every run starts the aggregators on a fresh copy of the history. Hosts have other tenants, and two clusters often shared the load machines, so one build varies by about 15%
without a storm and by a factor of 2 in one. A node's 24 GB of free disk held 100 days on 6 and on 12 aggregators, but only 60 on 3, and 30 with mirrors.

Rates are pages a second, and times are in ms. 2,000 queries a second are 306 pages. The builds also contain other changes of that time, mostly on the scan and on ingest,
so only rows of one build isolate a change.

| Build | Content |
|---|---|
| A | 1dd23ee |
| B | 95c087a: queries of a batch share scans, and gateways keep a standby connection |
| C | B, with permits renewed between tasks, sub-queries shed at 75 ms, and bulk work from 100 ms |
| D | C, with planning ahead of scans, no hedge of a peer that answers, and sub-queries shed at 150 ms |
| E | D, with the exceptions indexed again when today changes |
| F | a5b25e9, which is E with bulk work from 15 ms |
| G | 9a25b11: bulk work from 100 ms, early scans in a storm, and a quarter of the cores for ingest |
| H | 2c71e58, with two experiments that made no difference: see the end |
| I | a570672 |
| J | 2628e37 |

## Where the time goes

A page cost 60 ms of CPU in build A, so 2,000 queries a second saturated six nodes before any storm. We expected versions, statuses, gaps and merging to be the largest terms. They were not:

| Share of the CPU, without a storm | Build A |
|---|---|
| Scanning sums and cells, a seventh of it for Q6 | 71% |
| Ranking stores, on the coordinator and the peers | 6% |
| Coverage | 1.7% |
| Encoding the reply | 1.7% |
| Sending sub-queries and decoding their replies | 1.1% |

In a storm, late postings took another 1.5% and decoding statuses 0.8%. Deciding coverage once for each schedule, and an index of crossed day ends, took coverage in a storm from 1.7% to 1.3%,
and the postings to 0.5%. Sending only the changed stores of a status was again not worth a format change. The rest of the work went into what a saturated node wastes.

## Overload without a storm

Six aggregators and 100 days.

| Build and variant | Offered | Answered | Refusal p99 | Mean barrier | Mean of the slowest 1% | Hedges |
|---|---|---|---|---|---|---|
| A | 311 | 289 | 80 | 58 | 2,540 | 724 |
| A | 939 | 325 | 72 | 94 | 5,650 | 1,015 |
| B | 939 | 454 | 59 | 73 | 2,900 | 1,129 |
| C | 939 | 392 | 204 | 18 | 770 | 1,035 |
| C, no renewal | 939 | 406 | 283 | 44 | 740 | 773 |
| C, hedges allowed while requests wait for a permit | 939 | 432 | 202 | 12 | 700 | 1,502 |
| C, bulk work from 15 ms | 939 | 470 | 325 | 30 | 1,160 | 1,102 |
| C, sub-queries shed at 500 ms | 939 | 376 | 39 | 21 | 760 | 1,097 |
| D, peers that answer are hedged | 939 | 451 | 46 | 14 | 590 | 996 |
| D, bulk work from 15 ms | 939 | 493 | 43 | 27 | 1,300 | 148 |
| D, sub-queries shed at 75 ms | 939 | 460 | 113 | 16 | 710 | 166 |
| D | 1,877 | 501 | 28 | 13 | 640 | 116 |
| E, bulk work from 15 ms | 1,244 | 477 | 65 | 26 | 1,080 | |
| E, sub-queries shed at 250 ms | 1,244 | 412 | 36 | 20 | 610 | |
| E, clients shed at 50 ms | 1,244 | 467 | 36 | 17 | 510 | |
| G | 1,244 | 459 | 25 | 12 | 550 | |
| G | 3,114 | 452 | 58 | 12 | 640 | |
| J | 2,226 | 390 | 25 | 10 | 520 | |

Below capacity, the page p99 at 240 offered was 225 (B), 225 (C) and 152 (D); at 311, it was 332 (E), and 212 with bulk work from 15 ms. At 157 it was 181 (J).

- **The barrier was slow because no Go processor was idle.** At this size nearly every scan outlasted its lease of 5 ms and moved to an overrun permit. Four permits, four overrun permits and three bulk workers
  then held all eight processors, and the network was polled only every 10 ms. A scan now renews its permit between tasks.
- **Shedding sub-queries early first made refusals slower.** A page waited in its own node's queue to be planned, and only then learned that a peer was full. Planning now goes ahead of scans.
  At 75 ms an even overload still refused too many sub-queries by chance, so the limit is 150.
- **Hedges repeated the costliest scans.** Every token went to a sub-query that was slow because it was large. Under load, a peer's answers to other sub-queries show that it is working.
  At half of capacity those are too rare, and one page in six is still hedged.
- **A wrong guess about mirrors.** They seemed to answer 20 to 35% more. Half of the nodes without them had read today from the clock before their stores were visible, and kept an exception index for 2027 for 30 s.

## Storms

| Aggregators, days | Build | Queries a second | Fault | Refused, with long queries | Pages offered | Refusal p99 | Drain, s | Storm CPU, s |
|---|---|---|---|---|---|---|---|---|
| 6, 100 | A | 2,000 | Kill | 3,111 | 6,106 | 929 | 10.2 | 32 |
| 6, 100 | F | 2,000 | Kill | 1,227 | 6,106 | 567 | 6.4 | 22 |
| 6, 100 | F | 2,000 | None | 819 | 6,106 | 282 | 4.9 | 17 |
| 6, 100 | F | 1,000 | Kill | 67 | 3,088 | 382 | 4.4 | 15 |
| 6, 100 | F, generator 1 s late | 10,000 | None | 24,887 | 31,072 | 1,269 | 5.2 | 18 |
| 6, 100 | G | 2,000 | Kill | 1,563 | 6,106 | 324 | 7.7 | 26 |
| 6, 100 | G | 1,000 | Kill | 182 | 3,088 | 413 | 8.3 | 27 |
| 6, 100 | H | 2,000 | Kill | 1,703 | 6,106 | 529 | 7.9 | 26 |
| 6, 100 | H | 1,000 | Kill | 266 | 3,088 | 725 | 8.1 | 27 |
| 6, 100 | H, no pause of early scans | 1,000 | Kill | 355 | 3,088 | 180 | 7.2 | 23 |
| 6, 100 | H, a burst of 200 hedges | 1,000 | Kill | 186 | 3,088 | 107 | 6.2 | 20 |
| 6, 100 | J | 2,000 | Kill | 2,049 | 6,106 | 263 | 7.7 | 25 |
| 6, 100 | J | 2,000 | Kill | 1,999 | 6,106 | 243 | 6.5 | 21 |
| 6, 100 | J | 1,000 | Kill | 293 | 3,088 | 155 | 6.6 | 21 |
| 6, 100 | J | 1,000 | Kill | 492 | 3,088 | 1,349 | 8.0 | 26 |
| 6, 100 | J | 500 | Kill | 0 | 1,558 | | 5.9 | 18 |
| 6, 100 | J, half of the cores for ingest | 2,000 | Kill | 1,822 | 6,106 | 279 | 4.4 | 14 |
| 6, 100 | J, half of the cores for ingest | 1,000 | Kill | 457 | 3,088 | 304 | 5.3 | 17 |
| 6, 100 | J, bulk work from 15 ms | 2,000 | Kill | 2,070 | 6,106 | 10,001 | 8.4 | 28 |
| 6, 100 | J, bulk work from 15 ms | 1,000 | Kill | 182 | 3,088 | 364 | 5.5 | 18 |
| 12, 100 | H | 2,000 | Kill | 14 | 6,106 | 148 | 2.4 | 8 |
| 3, 60 | I | 500 | None | 3, all Q6 | 1,899 | | 7.7 | 24 |
| 3, 60 | I | 500 | Kill | 596 | 2,207 | 1,225 | 22.4 | 67 |

After a kill, two nodes scan half of the chain and take its storm. Half of their CPU time is scanning, and no other term is over 7%. Pages over the hours that the stores have just sent cost more than those over bases.
Build F refused less and drained sooner than the later ones. Giving ingest half of the cores again restored the drain, but neither that nor the old threshold of bulk work restored the refusals. The hosts may have become busier.
Refusals in a storm are still slow, and we did not find why.

## Scale-out

Pages answered a second with two to three times as many offered, in build H, and I for 3 aggregators.

| Aggregators | Days | Answered | Busy cores on each |
|---|---|---|---|
| 3 | 60 | 279, 311 | 3.3 to 3.5 |
| 6 | 100 | 455, 437 | 3.1 to 3.4 |
| 12 | 100 | 759, 730 | 2.6 to 3.2 |

Twelve answer 1.67 times as many as six; the target was 1.8. A page needs all four groups, so the slowest group leaves the others partly idle, and each sub-query ranks its own stores: building responses takes 6% of the CPU
in place of 4%. Q6 got 8% of the CPU on six nodes and 1% on twelve, which flatters the ratio.

## Mirrors, removed

The last commit with `--mirror-shards` is 844c46c. Six aggregators and 30 days, because a node could not hold more:

| Build | Load | Measure | Fan-out | Mirrors |
|---|---|---|---|---|
| A | 939 offered | Answered | 518 | 676 |
| C | 1,085 offered | Answered | 503, 474 | 618, 647 |
| D | 1,085 offered | Answered | 573 | 696, 750 |
| E, without the wrong index | 1,085 offered | Answered | 624, 608 | 661, 720 |
| C, D, E | 311 offered | p99 | 140, 118, 122 | 147, 123, 151 |
| A | Storm, kill, 306 offered | Answered | 192 | 156 |
| A | The same | Drain, s | 10.6 | 17.5 |

Mirrors do win one case, by 6 to 18%: a saturated cluster with no storm, whose whole chain fits on each node. But the storm decides how many nodes a chain needs, and there they lost, in the one run that we made.
Backups keep their protocol.

## Adding and removing a node

Six aggregators, 30 days, 155 pages a second and no stores. `add-aggregator` took about 65 s, and then `remove-aggregator` 100 to 115 s. The removed node kept running, and the client kept its address.

| Build | Pages | Refused or with unavailable stores | Checked | Wrong |
|---|---|---|---|---|
| F | 46,453 | 877 | 230 | 0 |
| G | 43,332 | 38 | 220 | 0 |

- Most misses came from the removed node. Its peers rejected it, so it answered `allow_partial` with every store unavailable, and the client saw no reason to fail over. It now refuses.
- One node installed each catalog 1 to 3 s after the others, and moving shards had no quorum meanwhile. Decoding a catalog takes 0.2 s, and each peer sent one. After decoding only the first, the nodes were within 0.4 s of
  each other in ten revisions of eleven, and a query now waits up to 3 s for such a quorum.
- The remaining 37 pages were refused as overload within 2 s, when two revisions came 2.5 s apart. One Q6 failed too.
- From reading the code, and so with no earlier figure: a node that gained a shard counted as recovering for all of them, and a move ended before the new replica had sums. Both were changed before build F.
- Going from 7 nodes to 6 moved replicas of 45 of the 48 shards, to restore two disjoint groups, and one node held nearly twice its share meanwhile.

## Not kept

Pausing early scans for 250 ms after a barrier during which a third of the shards changed cut their share of the CPU from 20% to 13%, and a burst of 20 hedges in place of 200 hardly changed their number. Neither changed the refusals beyond the noise.

## Invalid runs

- Two runs without a storm started late, and one lost a load machine's report because its last request was refused; only machine 0 sends that request now.
- One storm had no stores: the history predated a change to the folded cells.
- On 3 aggregators, the chain file was made for 80 days and the history for 60. The oracle called 24 of 57 checked answers wrong, because 714 opening and closing dates differed. With the right file none of 66 was.
  The benchmark now refuses such a file. Those runs answered 270 and 288 pages a second, and drained in 9.0 s, and in 18.2 s with a kill. Three earlier ones never started, for lack of disk at 80 days.
- A move at 100 days had no load, because its driver started late. It took 4 minutes to add a node and 3.6 to remove one.
