# Recovery from a quorum, with five replicas

## Problem

Five replicas stopped with three up: kill A, kill B, restart A, kill C. A needed every peer or an in-sync set that included it, and a set could not shrink twice.
On real processes, 17 of 139 random kills and pauses blocked writes although a majority ran. With three replicas, 38 of 620 did so when the next fault followed the first
`/readyz` success: a resumed node answered from state that predated its exclusion.

## Options

| Option | Verdict |
|---|---|
| Let a majority of an in-sync set replace it | More phases in a protocol whose search already does not finish for three replicas, and the three waits of [exclusion](exclusion.md) remain. Not built. |
| Recover from three ready peers, with no other change | Unsafe. The search grants one epoch twice in 11 steps, with one empty disk. |
| The same, and votes count together only if they name each other's incarnations | Chosen. |
| Numbered incarnations, compared by order | An old disk rolls the number back. Not built. |
| A mode for four replicas | It tolerates one failure, like three. Not built. |

Incarnations are random, so only equality is known. A node lists a peer only while it holds a report that answered one of its later probes; the incarnation
of the last message would not do, since that can be a delayed one. The rule is inside `isQuorum`, so acks, claims, conflicts and barriers all have it. Barriers need it because they end moves.
It costs nothing with three replicas, and one map of at most four entries a group in a rarely sent message with five.

The previous release counts votes without the rule. So the rule starts with the signed catalog, which that release cannot read. A capability in each status was the
alternative, but the skipped peer is exactly the one whose release is unknown.

## The search

`TestQuorumRecoveryIsSafeInEveryInterleaving` runs `quorum.go` on five replicas, with reports that are collected at different times and two old or empty disks.

| Restarts | States of the six configurations | Time on one core | Result |
|---|---|---|---|
| 2 (default) | 318,215 | 1 s | Safe |
| 3 (`-restart-count 3`) | 21,545,704 | 99 s | Safe |

Three restarts did not finish in 100 s on four cores until merges that pass on nothing were taken at once.

"All four peers, ready or not" looked safe, and was the old rule. It is not: with three restarts, a replica collects the reports of two empty disks that were never empty
at the same time, and becomes ready without an acked write. Unready sources must now name each other too. The cost is that a start of all five needs every link.

## What the simulation added

- 300 random seeds did not catch the planted bug without the rule, nor did my first three aimed workloads. The counter refuses a request 600 ms after it last heard the lost voter, and waits 500 ms
  for unanimity, so the window is narrow; and a voter that restarted between two partitions told the counter at once. The workload now fails at its first seed.
- A test of liveness (kills, pauses and lost disks, at most two at a time) found a claim that stalled until the gateway's timeout. A recovering replica adopts an epoch without its claimant,
  and with two others down its vote was needed. The claim now moves to the next epoch.
- That test first counted a resumed replica that was 80 deltas behind as healthy, and failed in 1 of 2,000 seeds with three replicas catching up.

## `/readyz`

A lease on the last reply is not enough, because a resumed process first reads the replies that queued during its pause. Each request now waits for a quorum's
replies to a later probe, which carry any exclusion. That costs one round trip, and a node without a quorum is no longer ready.

## The register

I first left the catalog's register on exclusion, since it carries no write. On real processes, with one replica down and each fault following the first `/readyz` success of the other,
1 of 20 chains (12 faults each) then had a node that never became ready. I attributed that to the register, from its rules: an excluded member fails `/readyz`, and only a quorum without it can readmit it.
No automatic repair could commit either. From five members on, the register now has the same rule (K6 in `control/quorum.go`), and `excluded` only records who is silent.
After that, 720 faults on 60 chains blocked no write, and the slowest hour of sales was acked in 1.5 s (`-replica-fault-count 720`, four loaded cores).
K6 has a scripted test and the register's simulation, but no exhaustive search.
