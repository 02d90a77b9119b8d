# Hedging in the analyst client

## Problem

The dashboard p99 of 25 ms includes a killed or paused aggregator. A killed node refuses connections at once. A paused node accepts
them and says nothing, which looks the same as a long query or an overloaded node, and those must not be duplicated.

## Options

1. **Failover only.**
2. **A fixed delay**: send a second copy after 5 ms. This is the policy in gRPC's [request hedging guide](https://grpc.io/docs/guides/request-hedging)
   (`hedgingDelay`). I measured it without a throttle.
3. **Hedge on silence** (chosen). If a node with a pending query has sent nothing for 2 ms, probe `/readyz`; all queries share the probe.
   Hedge only if the probe is overdue *and another node has answered meanwhile*. That comparison separates a paused node from a stalled client or a
   slow network. Then avoid the node until it answers, and cancel the duplicate if it does.

Real processes, 200 small queries a second, one of three nodes hit for 300 ms, 15 times (`go test ./test/analyst -run xxx -bench Failover -benchtime 15x`,
with the other options patched into `checkLiveness`). Each cell is the slowest query of a fault: median, and worst of the 15. The load average was about 50 on 32 cores.

| | No fault | Pause | Kill | Requests per query, pause |
|---|---|---|---|---|
| Failover only | 4.7, 8.6 ms | 338, 345 ms | 4.4, 9.1 ms | 1.000 |
| Fixed delay | 5.4, 8.1 ms | 10.0, 16.0 ms | 2.4, 4.9 ms | 1.175 |
| On silence | 5.8, 7.7 ms | 7.7, 10.0 ms | 5.2, 11.5 ms | 1.009 |

All three handle a kill with the same code, so that column shows the noise. The larger difference is in load, measured on a simulated clock (`client/hedge_test.go`):

| Scenario | Fixed delay | On silence |
|---|---|---|
| Requests for 300 queries of 800 ms | 600 | 300 |
| Requests for 300 queries when every node takes 40 ms to answer anything | 600 | 304 |
| Queries sent to a paused node, of 800 | 267 | 1 |
| Duplicate work after a 20 ms stall during a 1 s query | 1 s | under 20 ms |

A budget of one extra request per 10 queries backs this up, and also covers retries after `overloaded`: 1,000 refused queries cause at most 1,132 requests.
A saturated machine does make live nodes fall silent: one small storm-hour run with a paused node, at a load average of 120, sent 2,149 requests for 2,033 answers.

## What went wrong

- With two nodes paused, the live node refused (no quorum), the client retried on a paused node, and then waited for its deadline. A test found it.
  The refusal is now returned once the remaining nodes have been silent for 250 ms.
- My first version left it to failover when a kept-alive connection had gone stale, which a client with one address cannot do. Requests are now marked idempotent, so `net/http` resends them.

## Limits

A node that is cut off from its peers but answers probes costs a query the barrier's timeout before failover, and is then avoided for 5 s.
One dead connection to an otherwise live node is not detected; the context's deadline ends that wait.

## One hedger

The client and the coordinator had separate loops for the same race. Both now use package `hedge`: a primary, a backup that is
itself a hedged call on the remaining replicas, and one token bucket. Only the test for a stall differs. The client's tests on a
simulated clock passed unchanged. The coordinator gained the client's rule of giving up on silent replicas after a live one has failed.

That still left the decisions twice: each caller switched on the backup's state, took its own token, and kept its own counts and penalties.
Now a caller only diagnoses a request as working, late, stalled or lost, and `hedge` decides. The diagnoses stay apart, because the evidence differs:
a client cannot see heartbeats or the cost of a scan, and a coordinator needs no probes. So does the choice of a node, which for the coordinator is a cover of shards.
Two rules changed with it. A coordinator cancels a running hedge once its peer answers again or its own backlog is high. A client avoids a silent node even when it has no token for a hedge.

## An estimate that could not fall

In about one VM run in eight, one or two pages waited 0.5 to 0.9 s for a killed node, until its sockets closed. We first blamed lost SYN packets, then the handshake queue.
The cause was one slow probe while the nodes started: the client probes only after a query has outlasted the estimated round trip, so a high estimate stopped all further samples.
A query that is faster than the estimate now lowers it. On the simulated clock, failover after three probes of 200 ms took 1,120 ms, and now takes 31.

## A probe that hid the silence

In one VM run with a pause, a page took 2,142 ms. We suspected a body that stops halfway, the budget, or a reconnect. A test that pauses a node at 86 instants
on the simulated clock found the cause at one of them, with 2,316 ms. An answer that was still in flight arrived after a probe had been sent, and cleared the silence.
Only a new probe started it again, and none is sent while one is pending: for its timeout of 2 s. Silence now starts whenever a probe is needed.
A killed node looks the same until its sockets close. A body that stops halfway was already handled.

| Also changed | Gain, on the simulated clock |
|---|---|
| No token is needed after eight times what a probe may take. A silent node gets no new queries, so these hedges are few. | A pause after an overload has used the budget: 261 ms to under 30 |
| The first probe follows the mean round trip, not its upper bound | Four deviations of the round trip; not measured |
| A probe's time starts once it has a connection. A handshake had raised the deviation for the next ten probes. | Not measured |
| The other nodes are probed one round trip before the deadline, not 1 ms after the first probe | 100 queries of 10 ms on a 2.5 ms link: 600 probes to at most 220 |

Spare connections were not added. With 7 ms added to each dial, 2 to 5 pages of a local storm hour with a kill waited for one, warm-up included: probes had opened most of them.

The page's code was read for the same fault. It times each check from its own start, whichever probe is pending, so it was left alone.
