# Fan-out or a copy of the whole chain

Mirrors were later [removed](large-chain-on-vms.md#mirrors-removed).

## Problem

A chain-wide query cost one sub-query and one barrier in every replica group, and a page had six. Twelve aggregators held 1.4 times
the rate of six; the target is 1.8.

## The two designs

1. **Cheaper fan-out** (the default). A page is one sub-query per group, with one barrier and one set of statuses. A status
   that the coordinator has is not sent again. The heat map adds a second, small round.
2. **Rollups of the whole chain on every node** (`--mirror-shards`). Rollups are built on demand from cells: a comparison subtracts
   single store-days, and a store's categories are read from storage. Shipping only the rollups would not answer the page, so the node keeps
   a non-voting copy of the other shards and builds its own. Its barrier asks one replica of each group for its versions after that
   replica's barrier, and waits for the copy to reach them. Concurrent pages share that request. The copy takes only states that a replica
   has shown, so reads stay monotonic. Anything unusual falls back to fan-out.

## Measurements

`go test ./internal/tools/bench/stormbench -run xxx -bench Capacity/closed -benchtime 1x -count 4 -stores 24000 -days 9 -baskets 1000 -cores 1 -aggregators N`,
with and without `-aggregator-flags=--mirror-shards`. One shared machine, no storm, real pages. Each range is four phases of one cluster.
Capacity is the cores divided by the CPU time per page.

| Design | 6 aggregators: CPU per page; capacity | 12 aggregators | 12 over 6 |
|---|---|---|---|
| Fan-out | 31.1 to 32.4 ms; 189 pages/s | 36.2 to 38.9 ms; 318 | 1.69 |
| Mirror | 28.9 to 30.8 ms; 204 | 30.6 to 35.4 ms, still falling; 361 | 1.77 |

The pages really answered were fewer, since other jobs took part of the cores: 164 and 252 a second with fan-out, 124 and 249 with mirrors.
Earlier series, at load averages of 34 to 149, had 24.6 and 27 to 31 ms against 29 to 40 and 28 to 33 on 6, and 45 to 52 against 38 to 48 on 12.

I expected the mirror to win clearly. It saves about a tenth, because once a page is one sub-query, most of its cost is scanning, which
both designs pay. A cluster of mirrors also took over a minute longer to become ready, on only 9 days of history.

A storm of 2,400 stores on six shared cores was too noisy to rank them: 17.8 s of CPU with fan-out against 22.6 s with mirrors on 6
aggregators, and 26.8 against 16.7 on 12, one run each, with no wrong or refused answer. The storm of 24,000 stores did not finish on this machine.

## Decision

Fan-out stays the default. Mirrors gain 8% on 6 nodes and 13% on 12, for 2 and 4 times the disk, rollup memory and joins on each node, so
adding nodes would no longer shrink a node's data. A 24,000-store history does not fit one node. Mirrors suit a chain that fits, and that has
added nodes only for queries. Neither design reached 1.8.

## What went wrong

The fault checker found wrong answers from a mirror for some seconds after a shard move, in 3 of 16 runs. The shard's snapshots then come from
another database, whose days had the same generation numbers, so the rollups were advanced by no changes while the versions rose.
Snapshots of different databases are no longer comparable.

## Not built

Sending only the changed stores of a status. Building and decoding statuses took under 2% of the CPU in a profile of the large storm.
