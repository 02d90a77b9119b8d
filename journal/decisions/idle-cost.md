# Idle traffic in a large cluster

## Problem

Every node probed every other each 100 ms, and sent each a register report every 400 ms. From 3 nodes to 48, an idle node's traffic grew 21 times before the register existed.

## Decision

| Source | Rule |
|---|---|
| Replica probes | Heartbeats go to fellow replicas, to peers with a sub-query, and to peers that seem unhealthy. The others take turns, one each 400 ms. |
| Register reports | Heartbeats go to four neighbours in a ring, and to peers in another state. A silent member's neighbours start its exclusion, and that round makes all nodes check it. |
| The chain's time, for the upkeep of sums | It is reused for a second for each other replica group. |

One longer interval for all peers was rejected: it would delay each exclusion in proportion to the cluster's size.
The cost is that `responsive` in the status can be one rotation late, 18 s at 48 nodes, for a paused peer that shares no shard.

## Figures

`go test ./internal/tools/bench/stormbench -run xxx -bench IdleCost -benchtime 10x`, one run each on 4 shared cores, so the CPU times are rough.

| | Nodes | Written by a node, kB/s | Cores |
|---|---|---|---|
| The first two rules | 3 | 5.5 | 0.035 |
| The first two rules | 12 | 22.7 | 0.050 |
| All three. The third does not affect 3 nodes. | 48 | 8.0 | 0.039 |

The wrong guess was that an idle node sends no sub-query. The upkeep of sums read the chain's time four times a second, from a random replica of each group, and each call
gave that peer heartbeats for a second. So the first two rules alone gained almost nothing. A call now gives heartbeats for 100 ms.
