# Cuts: answers without a barrier

The protocol is package `internal/aggregator/cut`, whose package comment has the terms and the steps. It runs in the simulation. No server runs it yet; [the last sections](#connecting-it) say how to connect it.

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
| Takeover | The sealer of the confirmed cut seals up to 4 cuts at once, and then one in 250 ms. Another replica seals if the confirmed cut has lacked one of its states for 310 ms, or has not covered a floor for 60 ms, plus 60 ms for each rank and round trips. |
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
| `-cuts` | Every other workload, without the register: majority and total losses, skipped moves, old catalogs, repairs. 100 seeds of each pass. Five scripts with fixed expectations differ, with no wrong answer: four of `TestScenarios`, and `TestSkippedMoveHidesNoLaterMajorityLoss`. By reading, the causes are timing and the catalog's confirmation, which only these pages need. |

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
These are waits for the protocol only. A page that needs an owner adds its own hedge.

### CPU

`go test ./internal/aggregator/cut -bench .`, with 48 shards, on a loaded machine.

| | First version | Visiting only changed shards, and all once a tick |
|---|---|---|
| A flush without work | 21 µs, 16 kB | 0.3 µs, nothing |
| A node's tick with four chain-wide reads, at 6 nodes; at 48 | 140; 94 µs | 39; 90 µs |

## Connecting it

`test/faults/simulation/cut_process_test.go` and `cut_page_test.go` are a small host. All calls are under the mutex of `replica.Node`.

| When | The node calls |
|---|---|
| Start | `cut.NewNode` after `replica.NewNode`, which is its `Replica`. A reader without shards still needs `IsPeerResponsive` and a confirmation of its catalog. `GetRoundTrip` needs an accessor in `replica`. |
| New catalog | `SetCatalog` directly after the replica's, with the same digest, before any flush |
| Each batch, and each 4 ms | The replica's `Flush`, `cut.Node.Flush`, and the replica's `Flush` again |
| `replica.Disk.Publish` | Only `done`, later. The storage no longer publishes there. |
| The session sends an ack | `WaitForState` with the pushed summary first. After false it sends `UNAVAILABLE`. It should send `pending` meanwhile. |
| The session sends `conflict_saved` | `WaitForBarrier` first, likewise |
| A request with versions, exports and the feed included | `StartRead` with its shards, beside `ConfirmCatalog`. Inside `done`, it takes the reader's snapshot. |
| For each store of the answer | `Verdict.GetStore`. It is unavailable if that says so, or if `replica.IsRestored` does under the request's catalog. `Conflict` replaces `GetConflicts`. |
| A panel needs cells | It asks any replica for `Verdict.Cut.ID`, and hedges. If none has it, it starts the read again. |
| A message or a frame arrives | `HandleMessage`; `HandleFrame` once the frame is decoded and staged |

| `Host` method | Must |
|---|---|
| `PublishCut` | Call `storage.DB.Publish` with the heads, advance the sums, compare head and digest of each available store, and pin the snapshot until `ReleaseCut`. It also follows a final mark, which repeats a head. |
| `SendFrame` | Take both snapshots before it returns. Leave an unavailable store out of both. Send to this node too. |
| `ApplyFrame` | Be quick, and switch atomically for queries. The node can drop a staged frame without a call, so its memory must be only in `Payload`. |
| `SendMessage` | Encode `Message`. A `Status` is repeated in each reply, so send it once for each `ID`, and a `Cut` as changes, and only to the shard's replicas. Others need only its id. Share frames with the replica's probes. |

### Left open

- **Whatever reads a replica's visible state outside a query** sees the last cut: backups, `verify`, the expiry of days, and local reads. Each needs a look. Expired days are in no cut.
- **Imports and backlogs in parts** get one ack in 250 ms after the first four. They need an earlier "durable" reply to keep their pipeline.
- **Full frames** are for one shard, from a replica's snapshots. If that is too slow at full size, the host can copy a peer reader's data instead, and pass it as a frame without a base. Cohort sums that merge shards need that shard's old part removed.
- **Frames are for each shard.** A group's cuts are not aligned, so the host should batch them.
- **An unavailable store costs two frames of its whole history,** one to remove it and one to add it.
- **If two replicas each lack another store** and cannot write, one of those stores waits for its ack until a disk recovers. That is by reading.
- **An idle node probes each replica once a second,** which grows with the cluster. The replica's rotation could carry those.
- **No id may reach a client.** Tags and version lists need their own digests.
