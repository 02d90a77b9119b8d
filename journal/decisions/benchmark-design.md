# Design of the storm-hour benchmark

The benchmark has to check thousands of answers over up to 3.6 billion cells, at whatever mix of store versions each answer
reports, and must not be its own bottleneck. All figures here come from a 32-core machine that other jobs kept at a load
average of 30 to 130, so they compare options and are not the product's figures.

## An oracle that does not visit every cell

A naive Q6 over 30 dense days reads 518M cells, and an oracle with its own rollups would repeat the engine that it checks.
Neither was built. Instead the data is linear: a store-day is one or two templates plus a price shift per unit. The oracle
counts the uses of each template in each group, and multiplies. A test compares it with a plain loop over all cells, and
eight kinds of wrong answer must be rejected.

- A dense store-day is the sum of two different templates with half the mean each. A sum of Poisson variates is a Poisson
  variate, so the values keep their distribution and few store-days are alike. ClickHouse stores them in 3.82 bytes a cell,
  against 3.49 in the reference measurement, which has no floor of 10 baskets and one column fewer. So the reuse of templates
  does not hand a compressor an obvious gain.
- Folded templates cannot be summed, because their keys differ. They vary only by the price shift, which keeps the
  breakdown's sum at zero. 64 templates take 2.6 s to fold and give 9.07M cells a day.
- An answer is kept as an order-independent hash of its rows, with its version list interned. Top-50 answers keep their
  rows, because ties make several answers right.

The first oracle took 40 ms an answer on one core. The estimate of 1 to 2 ms had counted only the templates; the profile showed half of the time in
the scan of 360,000 late returns, at 88 bytes each. Packing them in 8 bytes, sorted by day, and summing into arrays before the row map gave
17 ms. 74,199 answers of a rate search then took 31 s on 20 cores. At 24,000 stores in overload, nearly every answer has its own
version list, and 22,650 answers took 140 s on 8 cores; `--check-every` exists for that.

## What the window hides

A storm lasts about a second, so the p99 of a window depends on the window's length: one run gave 138 ms over 20 s and
229 ms over the 284 queries scheduled during the drain. Over a real hour the storm would not reach the p99 at all. The report
has both figures.

1,800 stores release at one instant, so the ack of "one live update" is ambiguous. The report has the burst's acks, and
separately one more update every 20 ms. That update waited 583 ms behind the burst, and 35 to 78 ms with only the 600
reconnecting stores (`--scenario reconnect`), which is the case that ClickHouse's figure describes.

## Stores in child processes

24,000 connections exceed a limit of 20,000 file descriptors, and 2,400 goroutines that wake at once would delay the query
generator in the same Go scheduler. So stores always run in children, which receive pre-generated deltas. The in-process
variant was not measured. The generator's send delay had a p99 of 1 to 6 ms at 2,400 stores, and 18 ms at 24,000 stores with 8 cores
for the generator and all stores.

Offline stores connect once and then lose their link. A sync client that first started during the storm would also claim an
epoch, and in the kill variant would rebase, which a store that was merely offline does not do.

## Mistakes

- A cached history failed on its second use, because storage records the random chain id. Benchmark chains now have a fixed id.
- The large preset first kept 20 late returns a release for stores a tenth the size: ten times the chain's returns. The
  cluster collapsed (drain 54 s, 9,746 refusals), with half of its CPU time in Q4 over unmerged corrections. With 2 a release, and
  a build four minutes newer, the drain was 5.9 s. `--returns 20` still reproduces that overload.
- Resident memory read 20.7 GB, nearly all of it mapped files. The report now also has the Go runtime's memory, 0.45 GB in a like run.

## Being fair to ClickHouse

| Change | Effect |
|---|---|
| `max_threads` of 1, 2, 4 and 8, no move to `PREWHERE`, the old analyzer | Within noise on B's Q1 to Q5 (3.5 to 13 ms; `SELECT 1` takes 1.5 to 2.5). Q6 needs 8 threads: 598 ms down to 117. No setting kept. |
| `WHERE` instead of `PREWHERE` on A's Q3 | 19 to 22 ms against 23 to 27. `PREWHERE` is kept only for store filters. |
| No merges during the storm, open connections, and only one hour inserted before it (one change) | A's storm CPU fell from 3.3 s to 2.4 s, and its live ack p99 from 303 ms to 174. B's fell from 23 s to 14 s. |
| Live and backlog uploads received on separate threads | A's live ack p99 fell from 171 to 336 ms to 40 to 66 ms (on one day of history and a quieter machine), level with storesum's. The earlier ratio of 3.9 was the wrapper's event loop. |

A one-day run failed on Q4, because the SQL had no tie-break at rank 50. It now orders by store next, as storesum does.
