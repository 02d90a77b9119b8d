# Cuts: answers without a barrier

The protocol is package `internal/aggregator/cut`, whose package comment has the terms and the steps. It was simulated first; [the last sections](#on-the-servers) say what changed when servers ran it.

## Problem

A chain-wide page passes a read barrier on every replica group and waits for the slowest. At 24,000 stores, 18 aggregators served no more pages than six.
A node that holds derived data of the whole chain can answer alone, if it can prove in one shared round trip that its data is as new as every earlier answer and ack.

A proposal and a throwaway model, both by models, came first. That model abstracted the barrier, and had no moves, membership, acks, owners or frames' bases. A second reader corrected five faults by reading.
This protocol keeps the proposal's core: ids that a barrier covers, floors in memory, and start markers. It differs in [what the counterexamples forced](#counterexamples).

## Protocol

All rules are for one shard.

| Part | Rule |
|---|---|
| Cut | An id, the ids that it covers, and for each store its committed summary, restore promise and conflict, or "unavailable" |
| Sealer | It covers its own earlier cuts, and each id that it knew before starting a barrier that has ended. A store that the last barrier missed is unavailable. A new incarnation of the replica starts a new sealer. |
| Floor | Each **replica of the shard** holds one id. It starts as a random marker, and is replaced only by a cut that covers it. Replicas copy each other's floors. |
| Confirmed | A quorum of the shard, under one placement, has had the cut as its floor. Nodes pass that fact on. |
| Publisher | The sealer raises its own floor once every responsive reader has the frame, or 100 ms after half of them. |
| Reader | It applies a frame only to its base, and only if the cut is confirmed. It answers if its cut covers the floors that a quorum has reported to a probe sent after the request, and that quorum is ready for the store. |
| Ack | It waits for a confirmed cut with that head. `conflict_saved` waits for one that covers a new marker. |
| Takeover | The sealer of the confirmed cut seals up to 4 cuts at once, and then one in 250 ms, or [less](#on-the-servers) in a chain of few shards. Another replica seals if the confirmed cut has lacked one of its states for 310 ms, or has not covered a floor for 60 ms, plus 60 ms for each rank and round trips. |
| Owner | A replica publishes each cut that it hears of, once it has committed those heads, and keeps it for 2 s after its last use. |

A cut's header travels in the status, apart from its frame. So acks, owners and takeovers do not depend on their own node's reader.

## Safety argument

Write X ≥ Y if, for each store, X marks it unavailable or has at least the head and the conflict of Y.

1. **If X covers an id, X ≥ each cut that existed when that id was created.** A cut has only committed states. A barrier that starts later shows them (B1, F1), or names the store, which X then marks. The sealer's states only rise afterward. The relation is about time, so it is transitive without being listed, and to forget a covered id is safe.
2. **A floor only rises.** Its successor covers it, or is a marker that is created later. That includes a restart on any disk, since nothing is saved.
3. **Under one placement,** an answer or an ack uses a confirmed cut Y. A later read hears a quorum, one of which had Y before it replied. By 2 and 1, the read's cut X ≥ Y.
4. **Across placements.** A joint quorum includes one of each side, so 3 holds for the start and the cancellation of a move, and for the cuts confirmed during it. After a move to at least as many replicas, a quorum either includes an old one or has a replica that joined. Its marker is covered only by a barrier under the joint or a later placement, which by B1 shows all that earlier ones committed. In every other case, each replica takes a new marker.
5. **An old placement** gets no quorum of replies: a majority has left it, and one that returns on an old disk has a marker that no barrier there can cover (R5).

No step uses a clock, the register, or the number of sealers. The simulation checks answers even where the catalog's confirmation fails, and makes some nodes' clocks run 100 times as fast.

## Counterexamples

"Run" means that the simulation showed it in a version of this code. The others are by reasoning, and the named test pins the rule.

| # | Rule of the proposal, or my first one | Counterexample | Rule now |
|---|---|---|---|
| 1 | Floors are on the register's members: a majority stores, half answer. | Half of the members suffice for writes today. And to mark a group without a quorum, the round needs a majority of its replicas anyway. Members would add only a second quorum, and a rule for their changes. | Floors are on the shard's replicas. `TestShardWithAQuorumWorksBesideHalfOfTheMembers` |
| 2 | The first responsive replica seals. | One with a full or slow disk responds and commits nothing, so every ack of the shard waits. | Takeover follows what the confirmed cut lacks. Measured below. |
| 3 | A cut is raised once half of the readers have it. | With half of the nodes dead, no ack is sent. | Half of the responsive ones |
| 4 | A timed-out barrier names the unavailable stores. | A sealer with an old catalog times out because of B2, and cannot name a store that it does not know. Its cut shows that store as empty, also after it has installed the catalog. | Only a complete barrier proves an unknown store empty. `TestOnlyACompleteBarrierProvesANewStoreEmpty` |
| 5 | A sealer covers its earlier cuts. | Damage resets a store, which then passes through older states. Run, as a planted bug. | A new sealer for each incarnation |
| 6 | An unavailable store keeps whatever its sealer has. | Replicas then differ on the cut's content, and a frame by one does not fit a base by another. | It is empty in that cut. A barrier that covers no store gives no cut. |
| 7 | A reader switches when it sees a floor. | That cut may never be confirmed. The next frame does not start from it, and the reader reloads. | Only confirmed cuts are applied, and only they are bases. |
| 8 | A floor is a set, and takes any cut. | Two sealers leave both ids on a quorum, and pages wait for a third cut. | One id. Of two concurrent offers, one is withdrawn before it is raised. |
| 9 | The lower random id wins between two offers. | Run. A sealer's messages were 400 ms late. Both other replicas had published a rival's newer cut when its older one won, and storage cannot go back: 355 of 3,434 pages found no owner, and commits took 1,882 ms. | The sealer of the confirmed cut yields, and an offer that does not cover that cut delays nobody: 0 pages, and 919 ms. |
| 10 | A new placement adds a marker. | Run. Every page waited for a barrier and a cut at each step of a move: 170 ms, and 577 ms across sites, with 43 partial pages. An automatic repair is a move. | Step 4 of the argument, and a reply under another placement keeps the long timeout: 40 and 243 ms, none partial. |
| 11 | No marker is needed in a move. | From five replicas to three, two of the three share none with three of the five. | `canKeepFloor` |
| 12 | Any replica may take over at its rank. | Run. A joining replica had no statuses yet, sealed first, and sent every reader a full frame. | One without the base waits 1 s more. |
| 13 | A cut must cover every known id. | With a stream of `conflict_saved`, each barrier ends after a later marker, and no cut is sealed. | Only floors are required. `TestStreamOfRequestsStopsNoCut` |
| 14 | A fetch backs off, and asks every replica for changes before a full frame. | Run, in 2 of 1,400 seeds. A reader that had lost a frame answered nothing for over 5 s with five replicas. | Only the first fetch after a frame backs off, and three replicas are asked. |
| 15 | A fetch is repeated after 40 ms. | Run. A starting reader loaded two full frames. | 1 s after a fetch of a full one |
| 16 | A reader applies a cut that covers its own, or else the floors. | Run, in 1 of 24,500 seeds. No later cut listed the reader's, and each full frame arrived after the floors had passed it. Under steady writes it would never have answered again. | A fetched frame is applied if the reader's cut is of no use. `TestFetchedFrameIsAppliedBehindTheFloors` |
| 17 | A withdrawn offer can be followed by another at once. | Run, in 1 of 24,500 seeds. Two sealers sealed and withdrew over 9,000 cuts each in 6 s. By reading, a rival that counted as unresponsive blocked an offer, but did not defer the next. | Both rules ignore such a rival, and 20 ms follow a withdrawal. |

I found a last one by reading my own code: the node recorded its own floor for a round that later reads could still join.

### Not built

| Option | Verdict |
|---|---|
| Floors as version vectors, which replicas compare store by store | It needs no barrier and no ids. But a replica must hold a cut's content before it can support a reader, and the cost of a probe would depend on the stores. |
| Readers write a cut back to the floors | Replicas that copy each other's floors do the same with no further message. |
| One publisher for all groups | It needs its own failure detector. The sealer already waits for its cut. |
| Pace cuts by their own duration | It bounds each shard's share of time, but not the sum over 48 shards. |
| A reader undoes a frame, if the next sealer lacks its base | No single fault below caused a reload. |

## Simulation

Real `replica`, storage, `control` and gateway code runs beside it, with two readers that have no shard and no vote. The register commits each move and edit, so the members change. A frame is a difference of totals, so a wrong base gives wrong cents.

| Test | Workload |
|---|---|
| `TestPromisesHoldWithCuts` | All faults of `TestPromisesHoldUnderFaults`; slow frames and disks; restarts of a whole group; moves between any three or five nodes; faults just after a frame |
| `TestPromisesHoldWithCompetingSealers` | Only short faults, fast clocks, reset stores and many markers, so that sealers compete |
| The others | Every other workload, without the register: majority and total losses, skipped moves, old catalogs, repairs |

Each answer is checked against all earlier answers and acks, the gateway's cells, the reader's data, an owner's copy, and the replicas that have really been heard since the request. Each offered cut is compared with those that it covers. After the faults, every node must answer every store.

24,500 new seeds of the two workloads had 32 million answers, 790,000 acks, 2 million cuts and 12,000 changes of members. None had an older or wrong answer.
Two did not recover in time, which gave rules 16 and 17. Five failed by a fault of the harness: a reset store read a state that a checkpoint had synced, and the check of acks had not seen that sync.
With those three fixed, 10,500 further seeds all passed.

`TestPlantedCutBugsAreCaught` has 16 bugs in one build: the model's five (no barrier, covers ids heard during it, no marker, no quorum of floors, an earlier probe), the second reader's (a missed store is unavailable only once, `conflict_saved` does not wait, a majority of the members, a shard without a quorum is answered), and seven more.
That reader's other two faults concern what HTTP replies reveal, which this package does not have.

"Covers ids heard during the barrier" survived 100 seeds at first. The takeover's timeouts kept a lagging replica from sealing at all. Fast clocks and the check of offered cuts now find it in 12 to 27 seeds.

### Simulated time

`go test ./test/faults/simulation -run 'OneFault|MoveLeaves' -seed-count 20 -v`. Two groups and two readers; each message and disk step takes up to 3 ms, and a frame 30 to 60 ms. A kill closes no connection.
Each row has 6,000 to 10,000 pages, on the nodes without the fault, in the 2.5 s after it. None was partial or lacked an owner, and no reader reloaded. Times are in ms.

| Fault | Page's wait: p99, maximum | Commit to answer: median, maximum | The same with a round trip of 50 | |
|---|---|---|---|---|
| None | 7, 9 | 242, 322 | 59, 63 | 348, 461 |
| Sealer killed | 7, 9 | 243, 601 | 76, 83 | 219, 918 |
| Sealer paused for 1.5 s | 7, 9 | 242, 599 | 73, 86 | 223, 912 |
| Sealer restarted | 7, 9 | 242, 601 | 63, 80 | 210, 918 |
| Sealer's frames 2 s late | 7, 10 | 253, 614 | 59, 64 | 348, 931 |
| Sealer's messages 400 ms late | 7, 11 | 257, 599 | 75, 85 | 280, 919 |
| Sealer's fsync takes 2 s | 7, 9 | 240, 395 | 59, 65 | 195, 675 |
| Sealer's disk is full | 6, 9 | 241, 393 | 59, 64 | 198, 687 |
| Another replica killed | 7, 10 | 243, 353 | 76, 85 | 321, 495 |
| Reader killed | 7, 9 | 242, 411 | 59, 64 | 293, 487 |
| Reader paused | 7, 9 | 243, 349 | 59, 64 | 291, 487 |
| Reader's frames 2 s late | 7, 8 | 245, 344 | 59, 63 | 370, 489 |
| A replica of each group and a reader killed | 8, 11 | 245, 608 | 77, 87 | 229, 926 |
| A move | 7, 40 | 238, 420 | 129, 243 | 212, 877 |

Each store writes again as soon as it has its ack, so its commit just misses a cut, and the medians are near the worst case. An idle shard acks four pushes in a row within 60 ms each.
These rows are from cuts 250 ms apart, and are waits for the protocol only. A page that needs an owner adds its own hedge.

### CPU

`go test ./internal/aggregator/cut -bench .`, with 48 shards, on a loaded machine.

| | First version | Visiting only changed shards, and all once a tick |
|---|---|---|
| A flush without work | 21 µs, 16 kB | 0.3 µs, nothing |
| A node's tick with four chain-wide reads, at 6 nodes; at 48 | 140; 94 µs | 39; 90 µs |

## On the servers

`cut_host.go`, `cut_frames.go` and `rounds.go` in package `aggregator` are the host. Package `reader` is its data.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a status travel? | Whole, it has 12,000 stores. A cache of cuts by id needs to know what the peer holds. | A stream of changes for each peer, which restarts after a loss. A reply has under 20 bytes of status, and a cut with one change under 100. |
| What does a cut hold of a store? | Its summary can have 1 MiB, and would share the probes' connection. | Five numbers. Frames take the summaries from the storage, which must show exactly those. |
| Which connection has the frames? | On the live one they delay probes. On the backlog they wait behind gigabytes of repairs. | Calls, whose chunks let sub-queries pass. Each frame is compressed once for all readers. |
| Who spaces the probes? | The replica and the cuts each had a timer, so their messages would rarely share a write. | One queue of rounds starts both, once a tick after a burst of three. By reading, that cost a lone client 4 ms for each request, so a node's only request starts at once. |
| How do parts keep their pipeline? | A new "durable" reply needs new gateways. | A version with `base_versions` is acked without a cut. No gateway reports that as acked, 0.6.0 included. Imports need nothing, since the next delta takes all that has accumulated. |
| How far apart are cuts? | At 250 ms, a small chain would get four acks a second for each shard. | 5 ms for each shard of the chain, from 20 to 250 ms. That keeps a reader at about 200 frames a second. |
| What do backups and moves read? | The confirmed cut need not be published on that replica. | They pass a barrier, and wait until the storage has what was committed at its end. |
| What does the stores' health read? | The storage can be a cut behind the conflicts, and a gap would vanish meanwhile. | The replica's committed states |

### What the simulation had not shown

| Fault | Found by | Rule now |
|---|---|---|
| A replica that copies a shard can publish no cut before it has all stores. The storage refuses writes at 1 GiB of unpublished states. | Reading | It publishes each committed state that does not pass the confirmed cut. To publish all of them would overshoot every cut under steady writes. |
| At a start, the first barrier can time out on some stores, and a read would take that cut although all replicas are ready. | Reading | A read waits for a complete cut, within its timeout. |
| A paused reader delayed each ack by 100 ms until it was unresponsive. | The script `w3-paused-replica` | A reader that has been silent for 30 ms is not awaited. |
| A follower's storage can have a final mark that the cut lacks, and frames from it would omit the mark. | Reading | The mark is part of a state's id. |
| `/v1/replica/totals` shows an offered cut before queries do. | One in 18 runs of the fleet benchmark | A caller that compares the two passes `min_versions`. |

The storage's check that it shows exactly the cut also hides a planted bug: a sealer that outlasts a reset without real damage can no longer offer. Real damage finds it, at seed 184.
With cuts in every workload a seed takes twice the CPU (0.25 s). One planted bug of five replicas then survived the default seeds, and now has a script. Another moved to a workload that finds it more often. Tests that pin a seed now run other schedules than those that found their bugs. A script waits 140 ms for an ack in place of 120.

### Measured

All on a loaded machine, with six aggregators and the load generator on five shared cores, one run each.

`storm-hour --preset small --days 10 --aggregators 6 --rate 900 --mix dashboard`, 785 pages. The faulty node is a replica of half of the shards, and was first in line to seal them. No answer was wrong or refused. Times are in ms.

| Fault | Wait for the cuts: mean; longest among the slowest pages | Visibility, p99 |
|---|---|---|
| None | 1.7; 18 | 316 |
| Kill | 2.0; 40 | 611 |
| Pause | 1.6; 53 | 1,663 |
| Throttle | 1.9; 44 | 753 |

`links.TestFaultOfTheSealerDelaysNoReadOfAnotherNode` does the same in simulated time, with a sealer for certain.

With `--preset large` and a few days, those cores are saturated, so a cut has few changes and its fixed cost shows. These are shares of the aggregators' CPU in the first 15 s of a storm. The two runs differ in load and in the readers' data.

| | First version | Now |
|---|---|---|
| `cut.Node.Flush`, under the mutex | 11.6% | 4.4% |
| Of that, the comparison of the committed states with the cut | 4.9% | 0.7% |
| Publication, with the sums | 8.3% | 7.8% |
| Computing and compressing frames; staging them | Small, without sections | 6.5%; 7.1% |

My wrong guess was that 500 comparisons for each cut would be free. Each followed two pointers to summaries, and missed the cache. States now have no pointer to follow, and the replica keeps their list up to date.
A tick also skips the shards without a timer. With 48 shards, `BenchmarkRound` fell from 39 to 18 µs at 6 nodes, and from 90 to 62 at 48. That is for a round, whose requests share their verdicts.

### Fewer cuts, and more sealers

Frames count against ingest's share of the cores, so they lengthen a storm's drain. I guessed that their fixed cost dominated. These runs have 12,000 stores, 8 days and three aggregators on five shared cores, with 150 to 180 pages a second.

| Variant | Frames in the storm | CPU s of publication, frames, staging and applying | Drain, s |
|---|---|---|---|
| One cut in 240 ms | 858 | 7.2 | 5.9 |
| 720 ms while pushes queue or ingest is over its share | 889 | 7.3 | 7.0 |
| 720 ms always | 289 | 5.8 | 7.1 |

A third of the cuts saves a fifth of their cost, which is 6% of the nodes' CPU: most of it follows the changes. The signal also failed, probably because pushes wait for permits before they reach the replica's queue.
That variant is the commit "Batch a sealer's cuts while pushes wait for its cores", which is reverted.

The same trace showed that one node had sealed all of the last 850 frames. Every shard of a group lists the same first replica, and an incumbent never left. So each shard now has its own order of replicas, and the first asks for its shard back in its status.
The three nodes then spent 0.6, 0.8 and 0.7 s on frames, and no sealer changed during the storm. Its effect on the drain is not measured: other load made that 5.6 to 12.0 s without the change, and 7.3 to 13.7 s with it.

### Left open

- **A cut still visits each store of its shard,** in copies of 32 kB under the mutex and in the readers' frames. In the saturated run, cuts took about a quarter of the CPU and joins 3%. Longer intervals [saved little](#fewer-cuts-and-more-sealers).
- **Acks stop while half of the responsive readers get no frames,** as a test's proxy showed when it refused those calls. Queries continue on the last cut.
- **An unavailable store costs two frames of its whole history,** one to remove it and one to add it.
- **If two replicas each lack another store** and cannot write, one of those stores waits for its ack until a disk recovers. That is by reading.
- **An idle node probes each replica once a second,** which grows with the cluster. The replica's rotation could carry those.
- **The early publication is not run at its limit.** No test copies a shard of over 1 GiB.
