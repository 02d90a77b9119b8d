# What `complete` and `behind` mean

## Problem

`behind` compared each store with the median store. With 14 of 24 stores offline the median was offline too, and 4 were listed.
A healthy half-hour zone was listed for part of every hour. A range before the first data was complete with zeros.

## Choices

- **The time.** The aggregator's clock alone would hide outages if it were slow, and the median alone hides a majority outage, so
  the later one counts. The clock gets an allowance of 15 minutes. The median gets none, since its store has already waited. A
  simulation in the past would now show every store as behind, so aggregators gained `--manual-clock`.
- **During the allowance** a late store is not behind, but the answer must not be complete. It has `has_ended: false`.
- **A fast clock.** A store that claims to have released the future is treated as having released nothing. This ends when real time
  passes its claim, and a chain of one store is its own median, so the gateway must also check its clock against the aggregator's.
- **Before recording.** Every `partial` needs a named cause, so these days are gaps. A gateway that runs but has never had a sale
  is in such a gap too: its tills may not be connected. That broke 7 fault cases and 3 scenarios, all of which queried a day before
  their first sale. Users' scripts will meet the same; an `opened` date resolves it.
- **Late postings** grow with a store's history, an estimated 100 bytes a year. In the shard statuses that would be megabytes for
  each changed sub-query of a large chain, so the node that scans evaluates them and returns a bitmap.

## Cost

`BenchmarkCoverage`, one query on 24,000 stores, two alternating runs on a loaded machine.

| Range | First version | Now | Change |
|---|---|---|---|
| Past days | 255, 295 µs | 129, 106 µs | A store that is current in every zone is decided without reading its layout. |
| Today | 445, 417 µs | 277, 192 µs | The same. |
| Before recording | 4.1, 3.9 ms | 0.97, 0.86 ms | Also: the last gap's group is remembered, and large groups are sorted by bitmap. |

Queries of a batch with the same stores and range share one evaluation. A cache by status and range was not built: it would miss
in a storm, when it is needed.
