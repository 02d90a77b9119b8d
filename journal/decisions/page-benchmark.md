# The storm hour sends the dashboard's own pages

**Problem.** The benchmark reported a p99 of 10 ms for queries that the page never sent. With the page's requests on an untidy chain, the same
release (26f9c08) refused 359 to 373 pages of a 20 s window at 33 pages a second, in each of three runs on virtual machines with a kill.

## Keeping the benchmark equal to the page

| Option | Outcome |
|---|---|
| Port the page's query builder to Go | 170 lines of logic twice. Used only for the baseline, whose page no longer changes. |
| Run the page's JavaScript inside the binary | Not built. An interpreter would be in every gateway. |
| Run it under Node.js in a test, and commit the output | Chosen. 1,000 views are 94 kB compressed. Filter ids are placeholders, so they are still drawn for each page. |

## The oracle

It evaluates each side of a comparison from the stores' templates, and accepts an interval for each ratio, so that it shares no rounding rule with the
engine. It accepts null only where an operand is 0. It does not predict bounds. A page costs it about 0.5 CPU s, so large runs check every Nth answer.

## Wrong guesses

- **A fixed past date is harmless.** `behind` now uses the aggregator's clock, so every store would have been behind. The storm day moved to 2055.
- **The development machine predicts the virtual ones.** Its 125 GB hold the whole history. On 16 GiB, with a heap of 6 GB, pages waited for page faults.
- **Repeated storms are comparable.** Each moves the date by 11 hours, and the aggregators build rollups for their own date's offsets, while the recorded
  pages keep those of the storm day. One such run had a median of 81 ms with no storm. Final runs start from a fresh copy of the history.
- **Two seconds warm a node.** Its rollups take about a minute, and the first long queries read from disk. Runs on virtual machines use `--warm-up 20s`.

| Virtual machines, no fault, one run each | Page p50, ms | Page p99, ms | Drain, ms |
|---|---|---|---|
| First rollups (6b939c8) | 29 | 1,619 | 2,923 |
| Smaller heap, prefetched reads (591fa33) | 28 | 413 | 2,541 |
| Correction window cached, a fresh history and the longer warm-up, among other changes (9f48b4c) | 21 | 186 | 1,378 |

## 24,000 stores on six virtual machines

One storm each, at 2,000 queries a second: fan-out answered 131 pages a second and drained in 4.9 s. With each shard sent to one fixed replica it answered 127 and
drained in 5.6 s. With `--mirror-shards` the nodes were not ready within 200 s of their start, so that design has no storm figure.

## Open at 4db479f

- In one of three runs with a paused aggregator, the last reconnecting store got its ack only when the pause ended, after 16 s. The p99 of those acks was 2.8 s. The cause is not known.
- Q1 to Q5 are slower than in the first release: p99 31 ms against 12, nearly all of it in the scan. The rollups' change logs are the likely cause, but were not timed apart.
- Of three storms at 24,000 stores on three aggregators, the first had not drained when the next run's restart ended it. That overlap made the other two invalid.
- One mistimed run at 6b939c8 had 73 of 8,693 answers that the oracle rejected. [explore-mix.md](explore-mix.md) has the cause.
