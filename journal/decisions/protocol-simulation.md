# Simulating the protocol, and what it found

## Problem

The dangerous interleavings (a wipe between an fsync and its report, a fork on one replica) last microseconds on real
processes. We wanted them by the thousand, each reproducible from a seed.

## Options

| Option | Result |
|---|---|
| Real goroutines under `testing/synctest` | Gives a fake clock, but the scheduler's order is not reproducible. Not built. |
| Real storage on an in-memory file system | Storage has background goroutines, with the same problem. It has its own crash tests instead. |
| Cores without I/O (`replica.Node`, `uplink.Protocol`) in one goroutine, on `crdt.State` as the disk | Chosen. About 50 to 85 ms of CPU for 25 simulated seconds. |

The cost of the choice: `internal/aggregator`, `internal/aggregator/storage` and the gateway's disk code are not in the simulation.
The process-level tests and the black-box checker cover them.

## Does it catch bugs?

We planted ten, one at a time, and ran 2,000 seeds on each.

| Planted bug | Seeds that failed |
|---|---|
| No read barrier | 1,995 |
| Ack without a quorum | 1,431 |
| No recovery at start | 1,008 |
| Publish without a quorum | 847 |
| A push ignores a later promise | 162 |
| A vouch ignores the gateway's head | 21 |
| A move needs only the old majority | 10 |
| A peer's entries survive its restart | 0, then 1 with faults aimed just after a write |
| No version jump after a claim that was not unanimous | 0, also with aimed faults. `TestVersionJumpsOnlyIfAForkIsPossible` pins it. |
| A move needs only the new majority | 0. With one replica changing at a time, the new replica's recovery may already cover it. We kept the joint rule. |

Wrong guess: that faults at random times would be enough. Three bugs survived them.

## The long run

100,000 seeds passed at 08db2b4 (`go test ./test/faults/simulation -seed-count 100000`, 4.6 minutes on 18 cores): 27.1M answers and 10.2M acks checked,
through 5.7M injected faults and 176,362 shard moves.

## Real failures

**Seed 15633 of the first version: a shard stopped for good.** Damage reset a store's summary but kept its intact days.
The repair came from a peer at version 52, and one intact day was numbered 53. Each delta that this replica then served had a
block newer than its summary, so every peer rejected it as invalid. It was the only replica with the newest state.
`crdt.SelectDays` now clamps a day's version. One seed in 27,000 hit it.

**Seed 13289, with aimed faults: a version went back.** Two gateways ran as one store. The second took over on replicas 0
and 2 while replica 1 was cut off. Then replica 2 lost its disk, replica 0 was cut off, and the first gateway, which had
heard of none of this, vouched for replica 2. Replicas 1 and 2 answered with the first gateway's version.

To replicas 1 and 2 and the first gateway, that run looks exactly like the case that vouching exists for: one peer dead,
another restarted. So there are three choices.

| Choice | Cost |
|---|---|
| No vouching | With one node down, any restart of a second stops every query until the first is back or replaced. |
| A claim needs every replica | With one node down, no restarted gateway can send. |
| Keep both | A wrong answer for one store needs two live gateways, a lost disk and two partitions in sequence. |

The first release kept both, and its fault model stated the limit. The simulation dropped that vouch.
This narrowed the test; it did not fix the system.

**The first exclusion was too wide, and hid a bug.** It dropped every vouch from a superseded gateway to a replica that had lost data.
An independent review found that the replica compared epochs only when a vouch arrived, so one accepted before any peer had reported
stayed valid after a peer reported a later epoch (8 of 10 seeds of a scripted run). The epoch is now compared at the moment of
recovery, and the exclusion applies only if another replica has not heard of the takeover either. No protocol with
vouching and majority claims is safe in what remains.

**Missed by the simulation: a repair livelock.** With the cache of recent deltas, a forked replica got two deltas for one fetch. The first
diverged, the second had a gap, and the gap cleared the flag that asks for a manifest. A process-level test found it; 3,000 seeds had not.

## The real storage and gateway

Vouching is gone ([exclusion.md](exclusion.md)), and with it the only excluded case. Storage can now run without its background goroutines, so the simulation uses it on the in-memory
file system, with checkpoints, scrubs and power loss in the middle of a write. One store runs the real gateway, and must end exact after a replay of its till's journal.
A seed costs about 65 ms of CPU. We had feared several times that; with `GOGC=100` it was 130 ms.

Wrong guess: that the two surviving bugs needed better aimed faults. They needed better checks. A missing copy becomes a wrong answer only after further faults, so the simulation now
looks at the disks: a majority must hold each acked or answered state, and no new epoch may number a state below one that can still be answered. Moves can now be cancelled, too.

The bugs are now a test, `TestPlantedBugsAreCaught`, which rebuilds with `go test -overlay`. Seeds run in parallel, so the first failure is approximate.

| Planted bug | First failing seed |
|---|---|
| No read barrier; ack without a quorum; no recovery at start | 1; 0; 1 |
| Publish without a quorum; a push ignores a later promise | 8; 6 |
| A move needs only the old majority; only the new one (survived before) | 49; 5 |
| A peer's entries survive its restart | 2 |
| No version jump after a claim that was not unanimous (survived before) | 46 |
| A claim ignores a voter that is ahead; recovery needs only a majority (in place of the vouch) | 6; 6 |
| One saved in-sync set is trusted | 1,242 |
| Votes count an excluded replica; an exclusion ends without the others' agreement | 265; 265 |
| A conflict is confirmed before it is saved | 453 |

One first attempt at a planted bug made two replicas change phase at every message, and the run grew until the system killed it. A seed now fails at a million events.

**A unanimous claim was not enough to keep the numbering.** Found while writing the version check, and reproduced as the scenario `c2-version-reuse`. Version 2 reaches one replica and its backup. The
replica is wiped and the gateway rolled back, so every replica confirms version 1, and the gateway will use 2 again. Restoring the backup brings the first 2 back. Always jumping would be
simplest, but an ordinary gateway restart would then change the version that a settle had just returned. So a replica reports the highest epoch of which it may have lost states, and a
gateway jumps once after any aggregator has restarted. The storm benchmark's scripted stores refused that jump, which we noticed only after merging it.

**A check that was too strict.** "No epoch is granted twice" failed in 3 of 40,000 seeds. Each time, one process had failed to use its grant (a full disk, or a reset during its restore), claimed again at a lagging replica, and got the same
epoch. The invariant is one *process* for each epoch, and the check now says so.

**The long run.** 100,000 seeds passed with no exclusion at 2903ca3, in 117 CPU-minutes: 25.7M answers, 5.9M acks, 1.0M grants, 364,535 gateway restores, 147,490 saved exclusions and 86,401 finished moves.
15,000 further seeds passed at 1d37bcc.
After rule R5, at f149b4ce, `-first-seed 41000000 -seed-count 20000` passed for `TestPromisesHoldUnderFaults` (6.0M answers, 1.3M acks) and `TestPromisesHoldWithFiveReplicas` (6.7M, 1.3M), each in under 18 minutes on 4 cores.
The narrower workloads ran only their default seeds.
