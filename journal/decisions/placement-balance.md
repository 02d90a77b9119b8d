# Placement balance

## Problem

Stores are uneven and never change shard, so whole shards must balance the nodes. A shard should be one region, to let its
rollup answer regional queries, but one region's reconnection storm should not hit one replica group.

## Design

A region is split into shards of equal weight, of at most max(256, stores/48) stores, and into enough of them that each
replica group gets about four. Only regions under 1/16 of that size share a shard. Replicas are assigned heaviest shard
first, followed by the best single move until none helps. The objective is the sum of squared loads plus twice the sum of
squared per-region loads; zone separation comes first. When the node count is a multiple of the replication factor, the
unit of assignment is a disjoint replica group.

## Numbers

`go test -v ./internal/chain/placement`: log-normal store weights, uneven regions, replication factor 3. Imbalance is the
heaviest node's load over the mean, worst of 10 seeds. Each variant changes one thing.

| Stores, regions, nodes | Shards (last seed) | Chosen | One shard per group | No region term |
|---|---|---|---|---|
| 200, 4, 6 | 10 | 1.105 | 1.179 | 1.097 |
| 2,400, 12, 4 | 14 | 1.038 | 1.038 | 1.038 |
| 2,400, 12, 6 | 14 | 1.058 | 1.058 | 1.057 |
| 2,400, 12, 12 | 23 | 1.091 | 1.164 | 1.091 |
| 2,400, 300, 6 | 48 | 1.006 | 1.006 | 1.006 |
| 24,000, 40, 6 | 67 | 1.015 | 1.015 | 1.011 |
| 24,000, 40, 7 | 67 | 1.020 | 1.020 | 1.021 |
| 24,000, 40, 12 | 67 | 1.031 | 1.031 | 1.032 |

- Four shards per group matter only where shards are few: 1.18 to 1.11, and 1.16 to 1.09.
- Without the region term, all shards of the largest region had the same replicas in 2 of 80 placements; with it, in none. It costs at most 0.008 in imbalance.

Share of replica data copied by a rebalance, 24,000 stores, one seed:

| Nodes | Copied | Even-load minimum | Without groups | Imbalance after |
|---|---|---|---|---|
| 3 to 4 | 0.252 | 0.250 | 0.252 | 1.006 |
| 4 to 5 | 0.213 | 0.200 | 0.213 | 1.009 |
| 5 to 6 | 0.395 | 0.167 | 0.201 | 1.007 |
| 3 to 6 | 0.509 | 0.500 | 0.509 | 1.018 |
| 6 to 12 | 0.499 | 0.500 | 0.499 | 1.024 |
| 6 to 5 | 0.231 | 0.167 | 0.231 | 1.007 |
| 12 to 13 | 0.084 | 0.077 | 0.084 | 1.032 |

Explicit groups changed less than expected. From an empty placement, and from 3 to 6 or 6 to 12 nodes, per-node balancing
gave the same figures, presumably because equal loads tie in node order. They differ only when coming from an ungrouped
placement: 5 to 6 nodes copies twice as much. That is paid once, while a chain-wide query that needs two nodes gains every
time, so groups stay; the query gain was not measured here. Adding three nodes in one command avoids the cost.

Going from 6 to 5 nodes also exceeds the minimum: the leaving node's two partners already hold its shards, so the other
group takes them all and then hands some of its own back.
