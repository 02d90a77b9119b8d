# Ready means full speed

## Problem

`/readyz` passed about 1 s after a start, long before the bases, the preparation and the groups existed. A rolling restart that waits for it, as a PodDisruptionBudget does, soon had three slow nodes, and refused 62% of the requests at a third of the capacity.
A node without a group also answered its full share with slow scans, since only missing bases changed the routing, and only its own.

## Options

| Option | Verdict |
|---|---|
| Document a second wait, for `storesum_query_rollups_pending` | That was 0.6.0. Kubernetes cannot follow it. |
| Always fail `/readyz` during a build | After a start of all nodes, a load balancer would have no target for minutes, although each node can answer slowly. |
| Ask the peers at each `/readyz` whether they are at full speed | A new message for what the status already carries |
| A building node is *slow*. After a start it is unready while each of its shards has a replica that is not. | Chosen |

The slow mark already reaches peers, the Go client and the dashboard, so they all avoid the node with no further code.

Readiness does not return to false for a later build. A large import or an edit makes all replicas build at once, and the first to finish would then take the others out of the load balancer.

## What it uncovered

Readiness now depends on the maintenance loop, which showed two faults that had only cost speed:

- A failed build waited 10 s for its retry, also for damage that peers repair at once. The delay now doubles from 250 ms.
- A node that began to serve between two calls of `IsServing` ran its first pass with the zero time, and panicked. The deferred wait for another goroutine then held that panic forever, with no log line, and the node never built sums again.
  One start in a whole test run met it, and none of 1,500 in a loop. Forcing the zero time gave the same silent stop. The loop now reads the state once, and reports a panic as a failed pass.

## What remains

A restart still rebuilds the outdated periods, the preparation and the groups. Keeping them is a separate change.
