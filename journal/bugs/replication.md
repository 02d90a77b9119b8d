# Bugs: Replication and transport

## Failed disk blocks writes

**With one failed disk, a 5 s restart of another node stopped writes (partly open).**

- **Found by** an independent tester (a model).
- **Symptom.** No ack until the disk worked again. A full disk did the same in a chain that had ever had a second gateway.
- **Cause.** The faulty node committed an exclusion and could not erase it, so its peer stayed bound.
- **Fix.** A node proposes an exclusion only after a save of its state without the set has succeeded, which is the write that will erase it. A spare file makes that erasure need no space. Open: a disk that fails or hangs during an exclusion. Its set may be on the disk, and a restart would rely on it.
- **Why that stays open.** The node is alive, so it could tell its peer to ignore the set. The exhaustive search loses a write under that rule (`replica.TestSearchFindsBrokenExclusionRules`, "a failed disk keeps its set"): B and C ack, A restarts on its disk, which has lost nothing, and B on an old one. Both then show the set, exactly as after a restart of two intact survivors, which must not wait for C. The rule is safe only if a hung disk counts as a lost one, which is a weaker promise, or if no set is ever saved, which makes that restart wait. `status` names the disk, and a restart on an empty one ends the wait.
- **Suspected, and no bug.** The test save of an unchanged state writes no file. It is still the very operation that erases a set whose save then fails.
- **Cost.** One more fsync before an exclusion. Beside a faulty disk there is none, so a restart then waits for the dead node.
- **Tried and rejected.** Judging by the last write: on an idle node the first failure is the save of the set.
- **Test.** `simulation.TestRestartBesideFailedDiskDoesNotStopWrites`, `storage.TestExclusionIsErasedOnFullDisk`; `simulation.TestWritesResumeWhenDiskFailsDuringExclusion`, expected to fail

## Fetch never tries other peer

**Every fetch went to one stalled peer.**

- **Found by** an independent tester (a model).
- **Symptom.** 2 of 4 stores were unready after 90 s, beside a healthy peer.
- **Cause.** The core alternated peers, and the network redirected every second fetch.
- **Fix.** A retry rotates from the peer that was really used, and first fetches avoid a stalled peer for 30 s.
- **Cost.** None.
- **Test.** `links.TestFetchLeavesPeerWhoseRepairsDoNotArrive`

## Full disk prevents exclusion

**A full disk prevented an exclusion once a store had had two gateways.**

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** After the third replica died, a restart of the second ended all queries.
- **Cause.** A replica now saves its unchanged state to try its disk, and with a conflict in it that write needed free space.
- **Fix.** An unchanged state only syncs the directory.
- **Cost.** None.
- **Test.** `storage.TestUnchangedStateIsSavedOnFullDisk`

## Hung disk stalls stores

**One hung fsync stopped a third of the stores.**

- **Found by** an independent tester (a model).
- **Symptom.** Gateways stayed on the node for as long as it hung, and `status` passed.
- **Cause.** `pending` messages had no limit.
- **Fix.** After 10 s in which no write ends, requests are refused. `disk_failing` in the status names the node, also after a failed write.
- **Cost.** A pause of all writes for 10 s, as behind a large checkpoint, makes gateways reconnect.
- **Test.** `replica.TestHungDiskRefusesRequests`, `replica.TestSlowDiskThatProgressesRefusesNothing`

## Member digest refuses earlier release

**A changed product digest stopped sync with the previous release.**

- **Found by** the developers (models), by reading, before the change was released. Gateways were refused with `other category codes` whenever one side was of commit 2bed0dd.
- **Cause:** The members of folded products were added to `product_digest` while that field was unreleased. The commit before that change was then released.
- **Fix:** `product_digest` covers the ids again, and the members have their own field, which is compared if it is present.
- **Cost:** 10 bytes in a hello. With a node of 2bed0dd on either side, only the gateway's check of a newer catalog compares the members.
- **Test:** `cases.TestGatewaySyncsWhenOneSideHasNoMemberDigest`, `cases.TestGatewayWithOtherMembersIsRefused`, and `test/upgrade`, which now includes 2bed0dd.

## Move restarts without end

**A move beside a cut-off replica was cancelled and restarted without end.**

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** 22 cancellations in 50 s, and 4 of 30 queries answered.
- **Cause.** The cancellation judged a node by its peers, and the restart by the operator's own request.
- **Fix.** A step starts only when its replicas reach each other, and no sooner than 2 s after a cancellation.
- **Cost.** None.
- **Tried and rejected.** The check without the delay: a node presumes its peers responsive after each revision, so the loop stayed. Only the tester's script shows that part.
- **Test.** `operator.TestMoveWaitsUntilItsReplicasReachEachOther`

## Move stops on one failure

**One death at the start of a move stopped the shard.**

- **Found by** an independent tester (a model).
- **Symptom.** No ack or answer until the node returned.
- **Cause.** The joining node needs a report from every new replica, so the new set had no ready majority.
- **Fix.** The command cancels the moves of shards that have no quorum in two checks 2 s apart, and starts them again when the node responds.
- **Cost.** About 4 s of outage, and the copy starts again. Only a running command can do it.
- **Tried and rejected.** Relaxing recovery: a joining node's old disk could then answer from before the move.
- **Test.** `operator.TestMoveIsCancelledWhileAReplicaOfItIsDown`

## New shard waits for dead node

**A shard that was added beside a dead and a restarting node never became ready.**

- **Found by** an independent tester (a model).
- **Symptom.** Every chain-wide query got 503.
- **Cause.** The restarted node must recover the shard from every replica, and the shard has no exclusion.
- **Fix.** The command refuses a new shard with a silent replica unless a majority is ready. A restart between that check and the exclusion still [waits](#restart-waits-for-dead-replica).
- **Cost.** The operator reruns the command.
- **Tried and rejected.** Inheriting the exclusion of another shard: a node of the previous release would not be bound by it.
- **Test.** `operator.TestNewShardIsRefusedWhileItCouldNotRecover`

## Old disk answers alone

**A disk from when the chain had one replica answered and acked alone (partly open).**

- **Found by** an independent tester (a model).
- **Symptom.** Version 5 after 16, and acks that no majority had, until the next `cluster apply`.
- **Cause.** The old catalog needs no peer, messages of a newer revision were ignored, and readiness survived a new catalog.
- **Fix.** Invariant R3 in `replica/outdated.go`, and the catalog request of [the address bug](catalog.md#outdated-node-never-gets-catalog). A sole replica whose catalog lists other aggregators also waits until a majority of them has answered under that catalog. That assumes that they do not all lack the newer one.
- **Open.** A disk whose catalog lists no other aggregator answers if none reaches it within 0.7 s of its start, until one does. No fix is possible: until a message arrives, its disk, bundle and inputs equal those of a restart in a chain that still has one node, which must answer. A longer delay only moves the limit. A mark outside the data directory is in the machine's snapshot too, and a wait for each store's gateway would make every offline store unavailable.
- **Cost.** With one replica a shard, a start waits for a majority of the aggregators, so for the other of two; `status` names them. A sole replica is ready 0.75 s after its start, and briefly unready when its shard gains a replica. With several nodes and one replica a shard, a node that has heard of a newer catalog serves nothing until it has it.
- **Tried and rejected.** Making every node unready at a higher revision: one node that dies after announcing a revision would stop the chain, and quorums of several nodes are safe under an old catalog anyway.
- **Test.** `links.TestDiskOfSingleReplicaChainCatchesUpBeforeItAnswers`, `simulation.TestDiskOfAnyEarlierRevisionCatchesUp`, `simulation.TestIsolatedDiskOfSoleReplicaAnswersNothing`, `simulation.TestSoleReplicaWaitsOnlyForAMajorityOfAggregators`; `links.TestIsolatedDiskOfSingleAggregatorChainAnswersNothing`, expected to fail

## One of two exclusions

**A full disk could not end one of two exclusions.**

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** Of five aggregators, a shard with two healthy replicas took no write.
- **Cause.** Only the erasure of all exclusions needed no free space.
- **Fix.** If a partial erasure fails, all are erased.
- **Cost.** A restart of both survivors then waits for the other excluded replica.
- **Failed attempt.** The first fix compared with the disk, which had no exclusion left at the second erasure. Another tester found that.
- **Test.** `storage.TestOneOfTwoExclusionsIsErasedOnFullDisk`, `storage.TestExclusionsEndOneByOneOnFullDisk`

## Oversized summary is saved

**An oversized summary was saved and replicated.**

- **Found by** an independent tester (a model).
- **Symptom.** A push with 24 MB of `posted_late` bitmaps was acked, and took about 1 GB on each replica, again after
  each restart.
- **Cause.** Only the ranges of a summary were bounded.
- **Fix.** A pushed summary has at most 1 MiB, and only valid dates.
- **Considered.** Putting the check in `CheckShape`. That also reads saved data, which must still open.
- **Cost.** None for a real gateway. A summary that is already saved stays until the store's next version.
- **Test.** `replica.TestPushedSummaryIsBounded`

## Recent delta cache exceeds limit

**The 64 MiB cache of deltas grew to gigabytes.**

- **Found by** an independent tester (a model).
- **Symptom.** 790 MiB for 106,766 deltas, counted as 7 MiB.
- **Cause.** The size left out the decoded summary.
- **Fix.** The cache holds encoded deltas, and counts their capacity.
- **Cost.** One encoding for each applied delta; not measured.
- **Test.** `replica.TestRecentDeltasStayWithinTheirLimit`

## Repair from lagging peer lowers version

**A repair from a lagging peer lowered versions.**

- **Found by** an independent tester (a model).
- **Symptom.** With one replica full, one paused and two segments of the third damaged, 4 of 8 stores fell from version 15 to 11.
- **Cause.** A barrier never rechecks a covered shard, and storage cleared the `damaged` mark at any new state.
- **Fix.** Storage remembers the newest head that `Publish` was given, and keeps a damaged store hidden below it. That covers backups too.
- **Cost.** The store is unavailable on that node until a current peer or its gateway supplies it.
- **Tried and rejected.** Remembering the head that was shown: damage can overtake a publication, on which a barrier then passes.
- **Test.** `storage.TestRepairFromLaggingPeerStaysHidden`

## Resend over message limit

**A history over 128 MiB never reached empty aggregators.**

- **Found by** the developers (models), by reading. With 1,700 dense days, 155 MiB, a gateway never got an ack, so its new sales never arrived either.
- **Cause.** A version is joined from one message, and after a central loss every day differs.
- **Fix.** The gateway sends the latest 64 MiB as a version of its own, which lists the other days as withheld, and repeats that. It first saves that version's number and digest. Otherwise it would take the partial state for another disk's after a crash, adopt it and delete its own days.
- **Rejected.** Sending expired days summed helps only at the default retention. Collecting several messages at the aggregator needs a new protocol, and unbounded memory.
- **Cost.** A checkpoint and a read of the remaining days for each part. No protocol change.
- **Test.** `uplink.TestHistoryOverThePushLimitLeavesInParts`, `gateway.TestReservedVersionIsInTheHistoryAfterACrash`. `links.TestHistoryReachesEmptyAggregators -history-days 1700` runs the full size, in about a minute.

## Restart waits for dead replica

**A restart within 3 s of a death waits for the dead replica (open).**

- **Found by** a model's review of the docs' stated limits.
- **Symptom.** C dies, and A restarts before the exclusion. A and B answer nothing.
- **Cause.** A is ready only once it has merged from C, or from a committed set.
- **Fix.** None is possible while a disk can be old without a sign. A and C may have acked a write that B lacks, and A may have lost it. For A and B that run equals the one with an intact disk and no such write. The same holds for the other waits in docs/internals/architecture.md.
- **Cost.** Stores keep recording. Starting C on any disk, or declaring it lost, ends the wait.
- **Tried and rejected.** A mark of a clean shutdown: a copy of the disk has it too.
- **Test.** `simulation.TestSurvivorThatRestartsBeforeExclusionAnswers`, expected to fail

## Returning replica undoes exclusion

**With five replicas, one that returned undid the exclusion of another.**

- **Found by** an independent tester (a model).
- **Symptom.** The returned replica was never ready, and a restart then stopped all queries.
- **Cause.** Any answer cancelled the set, and the next set could not commit without the returned replica.
- **Fix.** While another replica is still silent, only a ready one cancels a committed set. Safety does not depend on that input.
- **Cost.** The returned replica stays unready until the other is back.
- **Test.** `simulation.TestUnreadyReplicaDoesNotEndExclusionOfAnother`

## Saved set of departed shard

**A disk kept the saved set of a shard that had left.**

- **Found by** the simulation, at seed 918616 of a run of 20,000.
- **Symptom.** A ready replica's disk had an in-sync set that nothing confirmed, and writes were decided outside it. No answer was wrong; that would take further faults.
- **Cause.** A node that started on an old disk ignored the sets of shards that it no longer held, and left them on the disk. The shard then moved back.
- **Fix.** Such sets are erased, and stay in memory until then.
- **Cost.** One write after such a start.
- **Test.** `replica.TestSavedSetOfADepartedShardIsErased`

## Stalled peer prevents rewind

**A peer that could not send bulk data blocked a store.**

- **Found by** an independent tester (a model).
- **Symptom.** No ack after 75 s from the healthy majority.
- **Cause.** A rewind, and likewise a grant, waited without limit for a peer that was ahead.
- **Fix.** After 3 s without a new state the push is rewound, and a claim counts only the voters that are not ahead.
- **Cost.** A gateway may resend what a slow repair was about to deliver.
- **Test.** `replica.TestPushIsRewoundIfRepairDoesNotArrive`, `replica.TestClaimIsGrantedWithoutVoterWhoseRepairDoesNotArrive`

## Upload never starts after a rewind

**An upload never started on a link with frequent resets.**

- **Found by** a long run of the fault checker (seed 204): two gateways got no ack for 40 s after a restore.
- **Cause.** When an aggregator held nothing of an upload, the gateway assumed a lost ack, and sent an empty push. After the rewind it
  started the upload on the same connection. The empty push carries the summary, here 3.8 KB. The link was reset after 7 KiB, so the first
  fragment never arrived, and each connection repeated this. Release bba488e has the same livelock (reproduced with a summary of many gaps);
  caveats make such a summary more likely.
- **Fix.** An upload that follows a rewind or a divergence, and has shown no progress, is sent again at the start of the next connection.
- **Cost.** If such an upload arrives whole, and every progress report and its ack are lost, it is sent twice. It then has at most 24 KiB.
- **Wrong guess.** No fault seemed active, so the aggregator was suspected. The checker's disk loss resets the store's link until the ack,
  and faults.log has no line for that.
- **Test.** `TestUploadStartsAfterARewindThatFillsTheConnection` in test/faults/links.

## Announcement retracts acked cells

**In a store with lanes, an announcement at a lagging replica removed cells that a majority had saved.**

- **Found by** a model that read the code. It suspected only unacked pushes; the test lost acked cells too.
- **Cause.** An announcement has no blocks, so it diverges at a replica that lacks the last push. The gateway then gave that replica's days a new, highest version, and the other replicas followed it.
  The days counted as withheld, and the next push returned them. A gateway that died in between left its successor a state without them.
  After an ack it needs a replica whose repair is overdue; after a lost ack, only a failover and a release.
- **Fix.** Only a replica that has granted or acked on this connection may define an announcement's days. At any other the gateway claims a new epoch, whose grant includes every ack (invariant C2).
- **Rejected.** Resending the last push: it is gone after its ack, and the source keeps no old values. Sending the current cells: that breaks the announcement's promise.
  Always claiming: days that survive damage without a summary would diverge after every grant.
- **Cost.** One epoch, and perhaps a jump of the versions, when a push is lost and another release precedes the retry. As at a restart, a push that only a minority held at the grant can be outranked until the next push.
- **Why no test saw it.** The simulation's stores have no lanes, and the recovery model has one central state.
- **Test.** `uplink.TestAnnouncementAtLaggingReplicaKeepsTheCellsOfTheMajority`

## Writes wait for dead survivor

**Writes wait although a majority is up (open).**

- **Found by** a model's review of the docs' stated limits.
- **Symptom.** C is cut off for 3 s, A dies and C returns. B and C answer, and ack nothing.
- **Cause.** B is bound to {A, B} until A confirms that it no longer relies on that.
- **Fix.** None is possible in this fault model. Suppose B and C ack while A is only cut off; B then loses its disk, and C dies. A cannot tell that from a plain restart of B during the exclusion, which it must serve, so it answers without the write. Leases need clocks. A record on the disk of B is what an old disk lacks.
- **Cost.** Stores keep recording. Starting or replacing A ends the wait, and `status` names it.
- **Tried and rejected.** Dropping exclusions removes this wait, but makes every restart beside a dead node wait.
- **Test.** `simulation.TestWritesResumeWhenExcludedReplicaReplacesDeadSurvivor`, expected to fail
