# Rollups for the dashboard

Replaced by [stored sums](stored-sums.md).

**Problem.** A panel cost its range times its store count. On one core, with 2,400 stores and 400 folded days on an untidy
chain, against last week:

| Panel, ms | 7 days | 364 days |
|---|---|---|
| Totals | 96 | 1,702 |
| By hour; by day | 56; 12 | 296 by day |
| By store; under a department | 11; 170 | 364; 1,814 |
| By category | 310 | 12,347 |

All times here are from a shared machine at a load average of 40 to 250 on 32 cores. The same binary moved by a factor of
2 to 3, in CPU time too. Only large ratios and shares of a profile are evidence.

## Roofline

A year by category needs 12 shards x 15 periods x 2 sides x 520 products, 0.2M values for each measure: 0.1 ms at 2G values
a second. By store it is 2,400 x 15 x 2, and by day 12 x 728. Each is a few hundred vectors, so cache misses set the limit:
about six for each vector, or 0.3 ms. The scans measure 0.3 to 1.5 ms. By store under a category is far off, at 8 to 12 ms,
since up to 30 days at the ends of each side come from storage.

## Options

| Option | Outcome |
|---|---|
| Subtract the left-out store-days for each request | Not built. A year has 11,000 of them, at 40 us each by category. |
| Sum the compared cells for each offset | Not built. Five copies of everything for each offset. |
| Sum the left-out cells for each offset | Chosen. A history of 400 days compared with a year earlier leaves out nearly all, so a day can store its complement. |
| Prefix sums | Not built. A late return changes every later prefix, and sums by store and product are too large to keep for each day. |
| Mutable sums under a lock | Not built. A batch's later round and a long scan both read an older snapshot. |
| Immutable sums, plus a log of changes that any snapshot can add or subtract | Chosen. |
| Store the sums on disk | Not built, for lack of time. Late returns revise the days that pages read most, and the catalog defines the sets. It is the next step: it would remove most of the heap and of the warm-up. |

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| Rollups, first version. Times include 3.6 ms for a year's list of gaps. | The table above | By category 0.9 and 6.7; totals 0.2 and 6.3; by store 1.2 and 8.1 |
| Sums by hour for each category and set | One format and category by hour: 60 ms for 7 days, 176 for 28 | 13 and 24 |
| Decode a change when it is read, and advance only the offsets that are read | 218 us for each release, paid by every probe: 1.67 s of a storm's 7.6 s | 36 us |
| Hold a late return in the log entry, and let concurrent reads share the decoding | A page in the storm decoded each change once for each of its queries | Not measurable at that load |
| Cost a log entry as the cache misses that it is | Page under ingest: 22 ms of CPU, against 10.7 idle | 18.5 |
| Sums by hour for the other sets only for 7 days | Heap 3.9 GB | 3.6 GB |

`BenchmarkPage` gave a mean of 6.7 to 10.7 ms of CPU for a whole page, and `BenchmarkPanel` a median of 0.3 to 0.6 ms
over 792 panels.

## The storm on VMs

`storesum bench storm-hour`, with 200 queries a second in pages, on three 4-core nodes without a fault. Each row is one run.

| Tree | Page p50, ms | Page p99, ms | Drain, s | Storm CPU, s | Go runtime, GB |
|---|---|---|---|---|---|
| Rollups | 29 | 1,619 | 2.9 | 9.0 | 6.1 |
| Keep the store totals cached; limit the collector's headroom | 28 | 413 | 2.5 | 7.7 | 4.6 |
| Decode the earlier days' next hour in advance; merge totals early; look up single hours | 25 | 199 | 1.4 | 4.4 | 5.2 |
| `KeepCached` yields to a storm (within the noise) | 21 | 186 | 1.4 | 4.4 | 5.0 |

The middle rows each combine several changes, including some to ingest and transport, so they do not isolate one.
The target of 25 ms is missed. The slowest pages arrive during the drain and spend 200 ms in the scan.

## Pages during the drain

The slowest pages spent most of their CPU time on logs. `BenchmarkPage/drain` isolates that: it runs a page after each
37th of the stores has released an hour. Each row is one pair of runs that overlapped, at a load average of 50 to 190.

| Against the tree before both; CPU ms for a page | Mean | p95 |
|---|---|---|
| Skip the changes of other days and measures | 44 to 39 (within the noise) | 108 to 89 |
| Also read leaves in place of a node with a long log, add late returns directly, decode own-cell days in the background, and build no leaf's sums by store and product in a read | 59 to 38 | 139 to 94 |

Only leaves are merged during a storm, and the storm day ends a period of 4 days, so most pages had read that node's whole
log. An idle page is unchanged. With both steps, two local storms gave a page p99 of 98 and 131 ms (the second was traced).
The earlier tree gave 163 ms at a similar load, and 115 to 135 ms on a quiet machine. That is too few runs to show a gain
in p99, and the target is still missed.

| What remains, in a profile of the storm's first 2 s | CPU s for each node |
|---|---|
| Decoding changes: a third is stored hours that were not predicted, a quarter allocates entries, a sixth is own-cell days | 0.65 |
| Advancing the trees of each offset | 0.23 |
| `Stage`, for comparison | 0.39 |

The one goroutine that decodes in the background used 0.62 s for a drain of 0.78 s, and pages still did a third of the
decoding. Smaller entries and a prediction of two hours were not tried. Two guesses were wrong: only 1 of 300 pages runs
as bulk work, and in a trace of 8 s, a node's pages waited 70 ms for mutexes in all.

## Costs

| Cost | Measured |
|---|---|
| Heap | 4 GB for a 22 GB history, of which 0.4 GB is decoded in advance. About half is for the seven offsets of the presets. |
| Build after a start | 72 to 128 s of CPU under load; 55 s on a 4-core VM, with a cold disk. Peers answer meanwhile. |
| Disk | One more vector in each segment, for refunds paid |
| Storm, while pages are being read | Decoding, advancing, reading logs and merging took five times as long as `Stage`, in one profile |

## Wrong guesses

- **Two offsets.** The page also compares with "the weeks before", which is five more, and they change with the date. The
  first storm run spent seconds on each. The warm set now follows the presets.
- **Own-cell days subtract.** A category with cells in both the compared and the other hours gave 1 - 1. The count now
  belongs to a slot of its own, which a pair has or lacks as a whole. The property test found it.
- **Series by category can read each day's totals.** It saved 0.4 GB, but 17,000 lookups of eight cache misses each made a
  year's page 35 to 65 ms. The vectors by day came back.
- **The history is in the page cache.** It is on this machine. On VMs of 16 GiB, the collector had doubled the heap to
  6 GB, and pages waited for single page faults: p99 1.6 s. Single stores now read the store totals, maintenance keeps
  those cached, and block reads are prefetched.
- **A fused loop would halve the build.** It took the sums of a day from 26 s of CPU to 10 s, and the added offsets and
  hours used that up. A sixth of the build clears and scans dense vectors for sparse data.
- **A log entry can hold its own changes.** The newest entry then kept a snapshot alive for good, and with it every layer
  that a later checkpoint merged. Changes now hang on the link to the next entry.
- **A leaf without changed cells is unchanged.** Once empty changes were predicted, a leaf kept its old masks, and the next
  release subtracted cells that had never been added. The storm's oracle found 18 wrong answers before it was merged.
  `TestHourlyReleasesMatchReference` catches it only because it also queries after single releases.

## Not tried

A vector kernel for one hour of a stored block; 32-bit entries.
