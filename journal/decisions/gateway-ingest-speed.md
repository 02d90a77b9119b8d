# The gateway's serial path in bulk ingest

Bulk ingest was about 160,000 transactions a second, against a target of 200,000. In a profile, the shopper's HMAC was 11% of the time under the mutex, and the category lookup 10%.

## Work outside the mutex

A batch of 16 lines or more does both in its request's goroutine. The engine uses the result only if its key and catalog are still the same.
While the fold holds hashes of an earlier key, an id depends on the fold's state, so it is hashed under the mutex.

The first version also left ids with capitals under the mutex. The benchmark's ids have capitals, so it moved no HMAC in the benchmark. Only the lookup in `startHashes` needs the mutex.

## Second pass

The figures are CPU ms in `perf record -g` of the 33 bulk days of `storesum bench gateway`, on 3 cores of a loaded machine. The variants of the first, second and last two rows ran at the same time as the baseline.
The serial path was 2,779 under the mutex and 4,303 in releases and checkpoints. So the releases, which the first pass ignored, were the larger part.

| Option | Function | Before | After | Kept |
|---|---|---|---|---|
| Hash ids with capitals before the mutex | `hashTransaction` | 383 | 6; the parallel `prepareLines` rose from 305 to 649 | Yes |
| Cache the released days within a run | `overlay.readDay` | 1,210 | 367 | Yes, for bulk runs |
| Add a line's two measures without a temporary | `releasePart` | 393, 397 | 262, 284, in separate runs with one more day | Yes |
| One map lookup for each route target | `recordRoutes` | 214 | 207 | No |
| Id tables at most 3/4 full, instead of 7/8 | `insertEntry`, with three restarts | 214 | 291 | No |

With the first two, the serial path fell from 7,082 to 5,828, or by 18%. None of this was measured on an idle machine, and by these figures alone the target is not shown to be met.

### The cache's limit

| Cache | Peak resident MB at a store's load | CPU µs a bulk transaction, against no cache at the same time |
|---|---|---|
| None: one day | 61.8, 60.9, 60.7, 61.8, 63.2 | |
| 65,536 cells in every run | 61.1, 68.1 | 21.5 against 23.6 |
| 4 cells for each pending sale | 68.1, 64.2, 64.1, 65.8 | 17.4 against 19.3; 19.2 and 19.0 against 22.1 and 21.7 |
| 65,536 cells from 8,192 pending sales on (kept) | 60.0, 62.6 | 16.6 and 16.8 against 19.2 |

The guess that a limit proportional to the pending sales would add under 1 MB was wrong, and the reason was not found.
In the last row's round, throughput was 48,000 and 46,700 against 42,400. The peak during bulk ingest remains about 125 MB.

### The restart

The restart seemed 40% slower than that of c5e1586. The profile shows no such cost: `gateway.Open` takes 231 to 260 CPU ms, against 270 for c5e1586, with the same parts.
The benchmark polls `/readyz` at growing intervals, at about 150, 226 and 326 ms. So a few ms can appear as a step of 44 to 50%. That is the likely cause, but it was not confirmed on an idle machine.
Nothing was changed. Indexing the ids is half of a restart, and writing their scratch file a sixth.

### What remains

In CPU ms: the id lookups 540, `mergeLines` 240, rewriting the id file after each day 265, decoding day files 530 (each is copied four times), checkpoints 640, and the daily breakdowns 640.
`prepareLines` uses one goroutine a batch, so the first batch of a burst waits about 6 ms for it.
