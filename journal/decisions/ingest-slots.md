# Keeping cores free for reads in a storm

## Problem

With no rollup work at all, the page p99 on VMs was still 86 to 132 ms. Joins had four workers, handshakes two slots, and the gateways' gRPC reads no limit, so a storm saturated all four cores.
A barrier crosses about ten goroutines on two nodes, and each waited in a run queue.

## Method

Two clusters of three 4-core VMs, with separate machines for the stores and the queries. 2,400 stores, 35 days, 200 queries a second, and a kill 50 ms into the storm.
The aggregators were c96d0c9 with frozen rollups (wrong sums, about 3 ms a page) and 60 µs of spinning for each published release, because the new sums did not exist yet. No answer was checked in these runs.
Latencies are p50/p90/p99 in ms, pooled over the first 1.5 s of each run's drain. Runs that failed to start in time are left out.

**The floor.** The VMs' network is a tunnel in user space, and 1 to 10% of their time is stolen. A `SCHED_FIFO` UDP ping between the survivors took about 4/7/7–29 ms in the storm's first second.
So a barrier p99 of 5 ms above the idle round trip of 2.5 ms cannot be measured there, and differences under a quarter are noise.

## Thread priorities or slots

These rows have one or two runs on each cluster, so they give the range over nodes and runs. The slot rows were a prototype, with long queries at `SCHED_IDLE`.

| Variant | Barrier p90 | Barrier p99 | Visibility p99 |
|---|---|---|---|
| None | 30 to 69 | 69 to 115 | 737, 1,160 |
| Joins and handshakes at niceness 19, GOMAXPROCS 16 | 24 to 29 | 52 to 102 | 1,143, 1,309 |
| The same at `SCHED_IDLE` | 8 to 16 | 15 to 29 | 1,188 to 2,107 |
| A kernel time slice of 200 µs for all threads | 27 to 61 | 41 to 104 | 774, 882 |
| Three slots for joins, handshakes and gateway reads together | 23 to 31 | 35 to 49 | 808, 850 |
| **Two slots** | 12 to 22 | 17 to 64 | 864, 1,325 |
| One slot | 8 to 11 | 15 to 29 | 1,495, 1,865 |

`SCHED_IDLE` has the best barrier, and a page's p90 in the drain is 28 to 38 ms against 30 to 46 with two slots. We chose slots:

- A goroutine cannot move to a chosen thread, and an unprivileged thread cannot raise its priority again. So each handshake needs its own thread, and gRPC's goroutines cannot be covered at all.
- Idle threads share what is left with long queries. Up to 800 handshakes a run came too late for their gateways.
- They need a second mechanism for ingest's guaranteed share, and can hold `db.mutex` while any other process starves them. Slots have neither problem.

A slot has a lease of 5 ms, so it can be held across a read, a page fault or a checkpoint. A separate ingest process was not built.

## Each change

| Change | Runs | Without | With | Kept |
|---|---|---|---|---|
| A gateway's read holds a slot until the next read | 4; 6 | Barrier 11/28/68, visibility 819 to 1,086 | 7/18/34, 1,103 to 1,277 † | Yes |
| Three slots instead of two | 4 | Barrier 10/24/44, without the row above | 14/37/74, with it | No |
| Long queries at `SCHED_IDLE`; on one slot | 4 each | Barrier 7/18/32 | 8/17/29; 7/15/28 | No |
| Joins of backlogs rank 20 ms later | 6 | Visibility 938 to 1,316 † | 1,103 to 1,277 † | No |
| One slot reads up to 12 KiB | 4 | Barrier 6/16/32 | 8/19/31 | No |
| The live window is a sixteenth of its queue, not a quarter | 1 at 24,000 stores | Page p50 216, p90 995; drain 16.9 s | 133, 698; 15.7 s | Yes. At 2,400 stores the gain is inside the noise. |
| A gateway prefetches a ticket from its second replica | 6 | 770 to 910 full handshakes; visibility 1,138 to 1,560 | 0 to 45; 938 to 1,316 † | Yes |
| An outage's backoff ends when the link returns; a closed connection leaves the handshake queue | 16; 15 | 4 runs drained in over 4 s, with up to 464 handshakes for closed connections | None over 2.5 s; at most 23 | Yes. They were not timed apart. |
| The first timeout allows at most 1 s for each 16 KiB | 10; 5, with a pause | Drain 2.3 to over 5 s | 1.4 to 1.9 s | Yes |

† Two more runs had a visibility of 1.9 to 2.4 s. In the two that we examined, both survivors were nearly idle for 0.9 s, while almost nothing arrived from the stores' machine. That happened on one of the two clusters only, and we did not find the cause.

**Repairs.** One run had barriers of 350 ms on both survivors. One survivor had announced states that the other wrote only then, with no slow fsync. We infer that the dead node had forwarded them to only one, and that 16 fetches at a time were the limit.
Small repairs now widen that to 128. Reading the code also showed that a fetch from a paused peer waits 600 ms, so it is now repeated to another one. Both are too rare to time; unit tests cover them.
A first version told such a repetition from a timeout by its age, and sent a large repair twice over a slow link.

**Tickets that work on every aggregator** were not built: whoever has the shared key can forge any identity, so revoking an aggregator would no longer exclude it. Dropping ML-KEM was rejected in [ingest-cost.md](ingest-cost.md).
A standby connection would remove the failover's handshakes altogether, but doubles each aggregator's connections.

## Result

| | Before, kill (6 runs) | After, kill (6) | After, pause (5) |
|---|---|---|---|
| Barrier | 18/78/281 | 7.5/19/32 | 9/21/38 |
| Page, in the drain | 37/99/303 | 22/41/77 | 25/46/83 |
| Visibility p99 | 790, 823, 841, 891, 998, 1,163 | 859, 878, 1,018, 1,157, 1,210, 2,141 | 943, 1,020, 1,135, 1,199, 1,418 |
| Drain | 1,008, 1,066, 1,098, 1,169, 1,246, 4,181 | 1,068, 1,087, 1,195, 1,507, 1,510, 2,426 | 1,428, 1,647, 1,738, 1,932, 1,947 |

Of the barrier's 32 ms, the reply's p99 is 22 and that of the wait for `Publish` 19. Visibility pays about 200 ms. Runs with a garbage collection in the storm tended to have the worst tails; ingest allocates about 150 MB.

- **24,000 stores on three aggregators**, 3 days, 500 queries a second and a kill (1 run): the drain took 15.7 s and 45 queries were refused. Before, it had not drained after 34 s. Three handshakes in four were still full ones; we did not find out why.
- **15,000 queries a second**, no fault (2 runs): 890 and 1,080 pages a second were answered, and the storm drained in 5.1 and 2.0 s. Refusals took seconds, nearly all of it outside the server's own timing.
  The generator had four cores, so we cannot tell its share from the aggregators' accept queues.
- **The storm's CPU time did not fall measurably.** On one machine at a load average of 15 to 55, with a kill and no queries, it was 1.65, 1.15 and 1.59 s before, and 1.63, 1.46 and 1.65 s after.
  In a quieter profile, joins take 0.33 s, handshakes 0.28 s and gRPC about 0.35 s on each survivor. No single function of the join has over 0.06 s.
