# Restarting a replica while another is dead

## Problem

A restarted replica cannot trust its disk, so it waited for every peer. With one peer dead, a gateway could *vouch* in its place.
That was wrong twice. A superseded gateway could vouch, and on real processes a store's version fell from 2000000002 to 4
([protocol-simulation.md](protocol-simulation.md) has the case). And an offline store has nobody to vouch for it, so with 15 stores offline on an
ordinary day, every chain-wide query was refused anyway.

Required: once a replica has been silent for 5 s, either survivor can restart on an intact, old or empty disk, with no operator and no gateway.

**Fault model.** Messages are lost, delayed, duplicated and reordered. Processes stop or pause at any point. A disk can come back as any earlier image of itself,
with no sign of it. At most a minority of a shard's replicas has lost data and is not yet ready again. No clock is trusted.

## Options

| Option | Verdict |
|---|---|
| Keep vouching, and make a claim need every replica | Safe, but offline stores still block, and no gateway can restart while a node is down. Not built. |
| Trust a disk that was shut down cleanly, or that has a recent marker | A backup has the marker too. Not built. |
| Leases: the silent replica's votes expire | Needs clocks. Not built. |
| Each survivor saves "C is excluded", and trusts its own record at a restart | Unsafe both ways. An old disk can lack the record (so the restart is not served), or hold one from an exclusion that has ended. It is the planted bug "one saved in-sync set is trusted". |
| Numbered in-sync sets, agreed by consensus | The voters' own disks can be old, so the consensus needs this same recovery. Not built. |
| The *running* survivor is the evidence, and the records count only when all survivors have them | Chosen. |

The idea is that A need not know its own past if B knows that A never voted without B. So A *prepares*: it votes only for what B holds. B *commits* when it has seen
that and merged A's earlier votes, and A may vote freely again only after it has seen B cancel. Each side changes its own phase first and reads the other's
with a later probe, as in Dekker's mutual exclusion, so there are no term numbers to roll back. The first sketch had lockstep counters; they were no simpler, and needed
a rule for adopting a counter after a wipe.

The restriction is enforced by the voter, not by whoever counts. So the excluded replica need not know the protocol, and can be of the previous release.

## The search

`TestExclusionIsSafeInEveryInterleaving` runs the product's own transition functions (package `replica/exclusion`) on three replicas and one write, breadth first, with
unlimited restarts, damage, empty disks, old disks holding any record, and timeouts at any moment.

| Configuration | States | Result |
|---|---|---|
| All three possible in-sync sets compete; reports are current when used | 431,580 | Safe |
| One set; the survivors' reports of each other are arbitrarily stale | 1,733,567 | Safe |
| Both at once | Stopped at 15 GB after 11 minutes | No violation so far, which proves nothing. The random simulation covers it, and five replicas, moves and promises. |

It found a real bug in the first rules, in 20 steps. A replica came back on an old disk with a record for set {B, C}, recovered correctly through the committed set
{A, B}, and became ready with the stale record still on its disk. That disk now counted as intact, so one more old disk made two records for {B, C}.
A replica now erases any other record before it is ready. The search also finds the violation when the probe, the merge or the vote rule is removed, and with two lost disks.

Found by argument and not by search:

- Becoming ready announces the recovered head, which is a vote too. A prepared replica waits until the set holds that head.
- A promise is a vote once its claimant is reported, so the claimant is withheld from an excluded replica.
- If a replica that has committed is moved out of the shard while cut off, it can later recover an old disk under the old catalog. A move's barrier now fails while an exclusion remains.

## What it costs when the other survivor dies

C is excluded, then A dies and C returns.

| C had been | Before | Now |
|---|---|---|
| Killed and restarted | No answers and no writes until A returns or is replaced | The same |
| Paused or cut off for over 3 s | B and C answer and write | B and C answer. **Writes wait** until A returns or is replaced; gateways keep recording, and answers list them as behind. |

No protocol without clocks avoids the second row. Suppose B and C ack a write while A is only cut off. Then B loses its disk, C dies, and the link between A and B heals. To A this is exactly
the required case: C silent for 5 s, and B restarts empty. So A must help B, and the write is lost.

Two things narrow the cost. A replica first only *proposes*, so one broken link excludes nobody. And an excluded replica never announces first; otherwise one push through C
would have made that store's reads wait for a state that B may not announce.

The timeout is 3 s: above a restart (0.5 to 1.9 s), and 2 s under the requirement. A second restart inside those 3 s still waits for the first node. With five replicas, an
in-sync set does not shrink a second time.

## Measured

`TestSurvivorsRestartOnAnyDiskWhilePeerIsDead`, two stores, all gateways stopped, on a loaded machine. From process start to the first chain-wide answer:

| Disk | Time |
|---|---|
| Intact | 125 to 127 ms |
| From before the exclusion | 143 to 145 ms |
| Empty | 148 to 151 ms |
| Both survivors at once, intact | 3.03 s |

Two saved records are used only after the third replica has been silent for the timeout again. That is no safety rule, but it keeps a restore of two old backups from
overruling a third replica that is running.

## A late exclusion on overloaded cores

The fault checker restarts a survivor 5 s after it silences a replica. In seed 13 at 66699cc8, on heavily overloaded cores, the survivors were prepared only after 4.9 s, and one was killed 0.1 s later, with one of five shards committed.
The others then waited for the silent replica, which is the first limit of three replicas, and the run failed `progress`. No answer was wrong. The logs do not show whether the test write or the CPU was late. The check is unchanged.
