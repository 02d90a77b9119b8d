# Backlogs wait for their cuts

## Problem

With reads from cuts, the set-ups of the Monday morning and of the week's backlog no longer ended at 24,000 stores, on an idle machine. In both, most stores send three days or a week at once.
The first had taken 76 s before cuts. Now it failed after 3 minutes, with *the replicas have not confirmed a cut in time*. At 12,000 stores on three nodes it took 77 s, so no smaller test had shown it.

The cause is by reading. Admission followed only the joins, and an ack's window was free once its push was durable. A frame costs more than its joins: the cohorts' sections took 25% to 44% of a node's CPU.
So cuts grew, a frame took over 250 ms, the other replicas took over and computed it again, acks timed out after 3 s, and their gateways dialled another node.

## Options

| Option | Verdict |
|---|---|
| A longer timeout for acks | The cuts would still grow, until a frame exceeds its limit and every node reloads its cohorts. |
| No cohorts' section in a large frame | Owners would answer all pages meanwhile, at several times the cost, for a backlog that pages must survive. |
| Add the local work's latency to the round trip of all timeouts | My first version. A second reader found that reads wait on three of those, and that a stuck sealer could keep its shard for 9 s. |
| **Backlog pushes wait while the cuts are behind, and only an offer's timeout follows the work** | Chosen |

The cuts are behind while a publication or a frame of this node has been unfinished for 100 ms, or an ack has waited 500 ms in a shard whose cuts advance.
The second rule is for the replicas that admit pushes and do not seal. It ignores a shard without cuts, which would otherwise stop every backlog on its replicas.

## Result

The set-up of the week's backlog, with 24,000 stores and 16 days, took 84 s on a partly loaded machine. Its storm then drained in 23 s beside 320 pages a second, of which 7 were refused and none wrong; the p99 was 342 ms.
The two changes were not timed apart, and the simulation has neither.
The sections' cost remains: they merge the same logged rows once for each offset.
