# Leaving a paused replica fast, and a busy one never

## Problem

A gateway waited 1.5 s for a paused replica. Yet at 24,000 stores the same timeout was too short: gateways left a busy aggregator, their handshakes took its CPU, and the storm never drained.

## Telling paused from busy

The aggregator promises its next message, 80 ms ahead in the reference chain, and the gateway leaves just after a broken promise: within 0.25 s in simulated time.
The short timeout applies once for each ack, so a wrong suspicion costs one resumed handshake. A second, hedged connection would keep the first one's position in the queue,
but needs two protocol states in each gateway. It was not built.

## Three loops that fed the overload

`storesum bench storm-hour --preset large --aggregators 3 --days 3`, one run a row, on 32 shared cores.

| Step | Queries/s | Load average | Drain |
|---|---|---|---|
| Four early pending messages, then only the core's | 0 | 63 to 128 | Not after 180 s |
| Fixes 1 and 2 | 0 | 98 to 165 | 3.5 s |
| The same | 500 | 60 to 108 | Not after about 90 s |
| Fix 3, and a cheaper query failure | 500, pages | 45 to 47 | 13.9 s |
| Also the wider live window | 500, Q1 to Q5 | 138 to 237 | Not after 78 s |

1. **Reconnection.** A request that waited for peers got no pending message, and a late probe made a node refuse all 8,000 of its gateways at once. Pending messages now continue at
   growing intervals, and at most 500 refusals a second end a connection.
2. **A new session queued for the core before its hello was read**, behind thousands of pushes, and timed out there. Handshakes also had one core, and now have two.
3. **The core's mutex.** A goroutine dump on one core showed 2,400 barriers waiting for it. Each handover waits for the scheduler, so the core handled about one message per time slice.
   One goroutine now takes all queued updates in each of its slices. The same profile had 70% of the CPU in building the errors of failed queries.

The rows ran at different loads, so they show what no longer collapses, not each fix's share. The last row shows that a collapse remains possible when the cores are oversubscribed five times or more.
Not tried: a longer gateway backoff after a shed handshake, and a handshake queue of their own for peers.
