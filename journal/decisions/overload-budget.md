# One budget per node

## Problem

Queries had six limits: requests in progress, long-scan slots, the long-scan backlog, accumulator memory, export slots and
large-body slots. None measured the CPU that was queued, so 512 queries could share 4 cores, and throughput fell under overload.
Memory was released before the reply was written, so 30 clients that did not read held 9.9 GB, and four held every export slot.

## Design

A request has one reservation from its arrival to its last byte. It takes a CPU slot only while it computes. Admission estimates
the backlog as the admitted requests times their mean slot time, and refuses before reading the body.

- A limit on the requests in progress alone would refuse while the cores are idle and everything waits for a barrier. So nothing
  is refused unless something waits for a slot.
- A limit on the age of the oldest waiter, as in CoDel, reacts one barrier too late, and then admits everything for a while.
  This was reasoned and not built.
- One threshold cannot serve both a storm, in which a refusal is a miss, and a sustained overload. A burst may queue 500 ms of work
  for 1 s. After that the limit is 25 ms, until 100 ms pass without a refusal.
- Bulk work has slots of its own. A task can run for a second, and the kernel preempts a low-priority thread better than a queue can.
- Ingest keeps its own bounded queue and handshake slots, and is counted in the same metric. The protocol core has no goroutines,
  so it cannot wait for a slot, and making it wait would let queries stop it.

## Results

`go test ./internal/tools/bench/stormbench -run xxx -bench Capacity -benchtime 1x`: 3 aggregators of 2 cores, 2,400 stores, real
pages. Capacity is the cores divided by the CPU time per page. Other jobs used the same cores.

| Load average on 32 cores | Capacity | Answered at 2 times; refusal p99 | At 5 times |
|---|---|---|---|
| 31 | 921 pages/s | 839 (91%); 13 ms | 860 (93%); 23 ms |
| 73, three runs | 845 to 936 | 468 to 761; 26 to 212 ms | 395 to 514; 477 to 789 ms |
| 142 | 813 | 291; 391 ms | 481; 903 ms |

On the loaded machine the nodes did not get their cores even in a closed loop (277 to 641 pages/s). The CPU time per answered page
stayed within 6.3 to 7.4 ms in every phase, so refusing costs little. With `GOMEMLIMIT=384MiB`, 60 clients that do not read
peaked at 377 MiB, while small queries, exports and ingest went on.

## What went wrong

- **A slot with no time limit.** A read that first builds a rollup is estimated at a millisecond and takes a second, on every slot.
  A slot is now a lease of 5 ms, after which its holder moves to an overrun slot. In three alternating pairs at 100 pages/s, the mean wait
  for a slot fell from 12, 28 and 33 ms to 0.02, 0.16 and 5.4 ms.
- **Failures that cost more than answers.** A failed or cancelled attempt listed its stores one by one for each query. In a storm of
  24,000 stores on a saturated machine that was 16% of all CPU time. It now works on bitmaps; the storm was not run again.
- **More Go processors** (3 per core, so that one is always idle to poll the network) did not make refusals faster: p99 2.0 and
  4.1 s at 5 times, at load averages of 50 and 223. Dropped, on weak evidence.
- **Stalled readers of medium replies** could fill the memory that is kept for small requests. A streamed reply may no longer use it.
