# A cheaper storm: frames, a standby connection and sweeps

## Problem

With an aggregator killed, both survivors' cores were 78 to 98% busy for a second on VMs, a quarter of that in the kernel and the network's tunnel. That set the page p99.
The target for a replica's storm was 0.9 s of CPU time. **It is missed.**

## Method

"Quiet" is `storesum bench storm-hour --days 31 --fault kill --window 3s --warm-up 1s --rate 0` on 32 otherwise idle cores, with the two commits alternating. Its CPU time includes the
benchmark's probes, about a twentieth. "Crowded" is the same with 35 days and all processes on 4 cores of a loaded machine, which is where `perf` ran. It has no instruction counters.
"Alone" stages, publishes and sums the storm on one thread in groups of 8; two builds share a core, because the machine's speed drifts by a third. No figure here is from VMs.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Frames, the standby connection, and pending messages at twice the request's age, not half. They were not timed apart. | Quiet CPU, s | 1.76, 2.18, 1.74, 1.97 | 1.47, 1.51, 1.67, 1.60 |
| | Crowded drain, s | 5.0, 6.2, 5.3 | 1.4, 2.1 |
| Pushes admitted in sweeps by shard | Alone, one after the other: join, publication, sums in ms | 331, 27, 435 | 291, 15, 287 |
| | Allocated by the sums, MB | 61 | 34 |
| No copy of the key in `DecodeRows`; slots toggled by group | Alone: join, sums | 331, 352 | 319, 333 |
| The last two, tickets kept, a reply delay of 160 ms, and slot totals encoded directly | Quiet CPU, s | 1.59, 1.46, 1.37, 1.32 | 1.50, 1.35, 1.30, 1.38: inside the noise |
| Windows 8 times as wide while queries are shed | Drain with `--mix explore --rate 25000`, over 4 times the capacity, ms | 1,742, 1,620, 1,371 | 1,408, 1,402, 1,231 |
| | Pages answered a second | 792, 887, 956 | 825, 846, 927 |
| A finished transfer no longer makes a gateway dial its aggregator again | Quiet, with a pause: visibility p99, ms | 1,262, 1,252, 1,232 | 586, 527, 547 |
| | Drain, ms | 1,822, 1,924, 1,693 | 1,422, 1,382, 1,382 |

The second row of quiet runs starts below where the first ends, because it ran on another machine. At that overload, a storm's 1.3 s of CPU time in 1.2 to 1.4 s is about one core of four.

**Frames.** A gRPC connection has three goroutines beside the session's two, and exchanges settings before its first message. Frames put the end of the handshake, the hello and the push in one write.
ALPN chooses, so the second release's nodes still get gRPC, and no upgrade order changes.

**The standby connection** replaces the prefetched ticket. We had rejected it for doubling the connections. Without gRPC, an idle one is a parked goroutine, and all connections of a node hold about 15 MB of heap.
It starts no session until its first frame, which is when the aggregator checks revocation. The gateway discards it if its catalog or certificate has changed.
Tickets that every aggregator accepts would still cost the key exchange, and [weaken revocation](ingest-slots.md).

**Tickets.** Go's TLS client discards its ticket after any failed handshake, a timeout included. That may be why [three handshakes in four were full ones](ingest-slots.md) at 24,000 stores. A test shows the fix; it was not timed by itself.

**Pending messages** and their TCP acks were, by our estimate from the intervals, the most numerous packets. A gateway now leaves a paused aggregator of the reference chain after 0.32 s, not 0.16.
The connect timeout doubled with it, and a pause's visibility p99 rose from 0.8 to 1.2 s. We suspected an inflated round trip. A log of every timeout showed instead that one gateway in twelve dialed the paused
aggregator again, because it had once sent a backlog there. That bug is older, and is the table's last row.

**Sweeps.** In order of arrival, 8 stores change about 6 shards, and each pays for a snapshot and for encoding its class's rows. A sweep is a sorted batch, so a push waits for at most two.

## All together

Quiet, from 1dd23ee to 8be67bb, which also has one ingest permit in place of two and the read path's changes. The host was starved during the first run of each.

| Fault | CPU, s: before | After | Drain, ms: before | After |
|---|---|---|---|---|
| Kill | 2.57, 1.74, 1.77 | 1.42, 1.51, 1.49 | 925, 552, 612 | 683, 712, 692 |
| Pause, without the last fix | 2.82, 1.97, 2.04 | 2.81, 1.77, 2.11 | 2,302, 1,542, 1,192 | 1,923, 1,931, 1,833 |
| None | 1.82, 1.27, 1.48 | 1.53, 1.39, 1.54 | 684, 423, 452 | 663, 582, 642 |

Without a fault there is no measured gain. We did not find out what offsets the sweeps there; a longer drain has more probes and more commits.

## What failed

| Attempt | Result |
|---|---|
| Bit packing without branches, four fields at a time | No gain alone; the profile had it slower |
| Decoding a group with the vector kernel in `VisitCells` | 2% of the sums, inside the noise |
| Measuring overload at 50,000 queries a second | The generator was seconds late and the host was starved. All six storms drained, in 1.5 to 9.4 s. |

We expected decoding a release twice to matter. The second decode is about 20 ms; adding its cells to rows of 36 KB costs twice that.
Not built: delaying handshakes while live pushes wait. We estimate 0.1 s of visibility, and a longer queue would reach the gateways' connect timeout.

## What is left

A survivor's 1.6 s in one crowded profile, in ms. It made about 33,000 system calls, 6,000 of them writes, and took 24,000 page faults. A storm still allocates about 200 MB, with no site over an eighth.

| Join | Sums | Gateways' reads, writes and closes | Scheduler | Handshakes, with stack growth | Peers | Core | Probes | WAL | Publication |
|---|---|---|---|---|---|---|---|---|---|
| 300 | 275 | 255 | 170 | 190 | 105 | 70 | 70 | 40 | 30 |

No function of the join or the sums has over 50 ms. The handshakes are those of the offline stores, which no standby connection can serve.
The largest step left is to forward the joined layer, so that only one replica joins a release. It would save about 130 ms, but the others would no longer verify the digest, and the forward would wait for the join.
