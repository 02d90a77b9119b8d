# A node acts only under a confirmed catalog

## Problem

An edit is acknowledged by a majority of the register's members. A node took the quorum of any one shard within 3 s as proof that its catalog was current, and a spare took any peer.
With five nodes or more these sets need not intersect. A cut-off pair left a new store out of a complete answer, and served new sales to a revoked token.

## Options

| Option | Verdict |
|---|---|
| Acknowledge an edit on a majority of every shard | Queries would cost nothing more, but one failed shard would fail every revocation. |
| A lease | It uses a clock for safety. |
| A majority of the members, recovered or not | Unsafe. An old disk and two nodes that missed the edit are three of five. |
| Half of the members, each recovered | Chosen. Half intersects every majority, and lets one of two groups serve alone. |
| Confirm in every read barrier | A prototype did. Each sub-query then probes all members, which is 16 times 47 probes for one query at 48 nodes. |
| Confirm once, at the node that has the request | Chosen. Sub-queries already compare revisions. It overlaps the query, which runs again only if the catalog changed meanwhile. |

The prototype took "recovered" from the register alone, which needs a write and ends later than the shards' recovery. A restart beside a dead node then failed 2 of 3 runs of an existing test.
Now the replicas count their own probes, and ask the register only for what an exclusion allows.

A member that has accepted a change of the members [does not count](../bugs/second-proposer-outruns-outgoing-members.md). Otherwise half of the outgoing ones could confirm the old catalog to each other.

A gateway takes a heartbeat's reply as proof that no category was added before the previous one. The aggregator confirms each reply afterward, and sends the next only if that succeeded, or after a confirmed catalog. So no reply waits, and gateways of 0.5.0 are covered too. Their other requests each wait for a confirmation.

## Costs

- A node that reaches under half of the members gives no figure, even for shards whose quorum it has. So no site may have over half of the members.
- Routes other than queries and exports wait one round trip. So does a wrong token.
- A start of all of five or more members tolerates one silent member if their number is even, and else none.
- Members that share no shard get at most 4,000 probes a second from one node.

`storesum bench storm-hour --preset large --days 100 --fault kill --rate 4900 --check-every 1000` ran three times with and without this rule, in turn, on 32 cores whose host had other tenants. No run had a refusal or a wrong answer.

| | Without | With |
|---|---|---|
| Page p50 in ms | 10.8, 14.6, 11.1 | 13.2, 11.6, 11.6 |
| Page p99 in ms | 125, 101, 52 | 70, 67, 105 |
| Page p99 during the drain, in ms | 58, 135, 73 | 76, 85, 163 |
| Drain in s | 4.1, 5.2, 4.2 | 4.7, 4.1, 4.1 |

Each median with the rule is within the range without it.

## What the existing tests showed

- A chain that still has a member of 0.4.0 has no working register, so a restart beside an excluded replica never recovered its catalog. Under an unsigned catalog, recovered shards now count instead.
- Five tests, and the dashboard's display of an outage, rely on a partial answer in which every store is unavailable. The output directory's token first kept that, until [it was refused too](../bugs/cut-off-node-serves-revoked-shared-token.md).

## Wrong guess

I first judged a batch by its results' versions. Those are always empty, since the batch has them, so a cut-off group would have served partial figures. A failing dashboard test led me to that.
