# Gateway throughput and memory

Targets: 100,000 transactions/s in batches with fsync, and 30 MB resident at 16,700 transactions a day with a full window.

All figures are from `storesum bench gateway` (559,252 transactions of about 9 lines over 33 days, 4 connections, batches of 5,000) on 32 AMD EPYC cores that were
shared with other jobs, at load averages of 9 to 100. Each step was run once, so differences under about 10% are noise. Steps 0 to 2 ran without an aggregator.

## Throughput

| Step | Batches only, per s | With each day's release, per s | CPU µs each |
|---|---|---|---|
| 0. First version | 157,000 | 56,000 | 59.9 |
| 1. Scanner for plain lines (11.1 to 2.4 µs a line in `BenchmarkParse`) | 163,000 | 56,000 | 41.0 |
| 2. Compaction rewrites only the largest days | 159,000 | 64,000 | 37.4 |
| 3. At most 4 processors; GOGC 200 during bulk uploads | 211,000 | 83,000 | 18.7 |
| 4. Id index in a scratch file | 217,000 | 79,000 | 20.1 |
| Final, three runs | 210,000 to 241,000 | 78,000 to 86,000 | 18.9 to 21.0 |

Parsing was half of the first profile, and the guess was that it limited the rate. It did not, because it runs in parallel: step 1 saved a third of the CPU and
no time. The limit is the serial part. In the first profile that was 3.2 µs per transaction to deduplicate and record, 5.4 µs to fold (2.9 of it for the daily
breakdown's cut test), and 1.9 µs to checkpoint. With releases included, the rate stays under the target, and folding is the largest part.

Four processors alone took the CPU from 37.4 to 25.0 µs; the rest of step 3 is the collector.

## Memory

The live heap with a full window was 9.6 MB: 6.2 MB of id index, 1.6 MB of return routes. The process was 57 MB.

| Step | Resident MB | Of that, anonymous | Reading |
|---|---|---|---|
| Defaults | 57.2 | 34.4 | Highest of a day sent without pauses |
| 4 processors alone | 58.2 | 35.5 | Same |
| GOGC 25 alone | 46.1 | 22.9 | Same. It raised the CPU of a bulk upload from 37 to 60 µs, hence the two modes. |
| Both modes, and a trim after each release; with an aggregator | 48.3 | 24.0 | Same; 44.1 when idle |
| Unmapping the executable's pages at each trim | 43.1 | 24.1 | Same; 25.3 when idle |
| The same build | 35.2 | 20.4 | End of a peak hour that followed a trim, as in a real store |
| Id index in a scratch file | 30.2 | 13.8 | Same; 16.8 when idle |
| Final, three runs | 28.8 to 30.7 | 13.8 to 14.3 | Same; 17.1 to 18.0 when idle; highest during releases, 37.8 to 38.5 |

Unmapping frees no physical memory by itself. Those are clean pages of a 39 MB binary, shared between processes, which the kernel could reclaim anyway; it only stops
pages that other commands' initialization touched from counting as resident. The anonymous column is what each further gateway costs. Without the unmapping the
process would be an estimated 38 MB (14 anonymous and 24 of the binary), and the real fix for that would be a separate gateway binary.

**The unmapping was then removed.** It lowered the figure and saved nothing, and cost page faults after every trim. The resident figures from that row on include it;
[first-release-figures.md](first-release-figures.md#gateway) has the ones without it.

The index first kept 8-byte entries for all ids in memory. Now only about the last day's stay there, and the others are behind a Bloom filter of 13 bits an id. The file is
rebuilt at each start, so it needs no format and no fsync. A restart takes 270 to 370 ms, because it reads and checks all 53 MB.

## Second pass

### Throughput

Timers around each phase gave, for a day of 16,900 transactions, about 80 ms for the batches and 140 ms for the release, against a budget of 170 ms in all. `storesum bench privacy
--json` prints the same before and after.

| Change | Its own gain |
|---|---|
| The cut test looks for a certified neighbor before it tests other edges | 78,400 to 79,300 per s, which is noise. The guess that most searches end at a neighbor was wrong: the search still took 48 ms. |
| Contiguous shoppers for each edge and one reused queue; no repeat of a failed search until another vertex is certified | Together 48 to 27 ms. Runs of each alone did not separate them from noise. |
| A patch is read from the overlay, not from 30 day files | 11.9 to 3.4 ms under the gateway's lock |
| The id index spills while the folder runs | 85,000 and 85,100 to 88,700 and 89,200 per s |
| All, two runs each at a load average of 7 to 9 | 79,100 and 81,900 to 88,700 and 89,200 per s |
| Not kept: GOGC 400 | 79,300 to 83,400 per s, but a peak of 176 MB instead of 119 |
| Not kept: a pool of decode buffers; interned categories | Inconclusive: the load rose to 60 or more, and both gave from 71,000 to 89,000 or 98,000. |

The target is still missed. What remains is spread out: 56 ms to record, 27 in the cut test, 20 to sum parts, 19 to read days for returns, 13 to plan and 13 to checkpoint.

### Resident size

A gateway at a store's load has 35 to 36 MB resident, of which 13 to 14 are anonymous. Its proportional size is 22 MB when three processes share the binary. Nothing below was
both simple and effective, so this did not change.

- The live heap is 3.4 MB: 1.3 of return routes and 0.8 of Bloom filter. All package initializers together allocate about 1 MB, the largest 170 kB. Neither has 5 MB to give.
- 21 MB are pages of the executable: 9.9 of its 12 MB of code, and 11.6 of its 14 MB of read-only data. So the figure follows the binary's size.
- The linker keeps every exported method of a reachable type, because two imports call methods by reflection: `net/rpc` (the storm benchmark) and `text/template` (through grpc-go's
  `x/net/trace`). Without the storm commands and with `-tags grpcnotrace`, the binary went from 39.9 to 32.3 MB and the gateway to 31.8 MB, with 13.5 anonymous. That still misses
  30 MB, saves only shared pages, and needs a build tag that a plain `go build` does not set.

### Concurrent large requests

The gateway bounded the bytes of batches in progress, but a line of two bytes costs a few hundred as a parsed line, a rejection and a reply. Twelve batches of 100,000 such lines
(300 kB each) held 320 MiB, and about 300 would have been admitted. Lines are now bounded too, until the reply is written: three such batches are admitted, and hold 100 MiB.
An aggregator freed a large query's slot after decoding, while the decoded body lived on, and took catalogs of 64 MiB with no slot. Both now hold one until the reply.

## Third pass

On 32 shared cores at load averages of 37 to 57, against the first release.

### One parser

| Parser | µs a line (`BenchmarkParse`) | Batches only, per s | CPU µs a transaction |
|---|---|---|---|
| Scanner, with the library as a fallback | 2.9 to 3.3 | 252,000 to 286,000 | 13.0 to 15.9 |
| The library's reflection | 10.0 to 10.2 | 137,000 (one run) | 24.8 |
| The library's tokens (chosen) | 5.1 to 5.7 | 196,000 to 220,000 | 16.0 to 16.2 |

The guess, from the first pass, was that parsing does not limit the rate. With four processors it does. The last two columns also include a void lookup and the shopper
hash under the lock, and the new fold; those were not measured alone. Reading tokens also continues past a bad field, so the gap lands on the line's own day.

### Bounds

| Case | Before | After | Change |
|---|---|---|---|
| One rejected sale beside 6,000 others, median | 40 to 58 ms | 1.3 to 1.7 ms | A log record; the file is a snapshot. A second log would have cost a second fsync. |
| Eight 27 MiB batches without `Content-Length` | 4 succeed in 11 s; a till waits 10 s | 8 in 1 s; 0.2 to 0.3 s | One reservation, not a growing one, and none for small batches. The peak rose from 0.2 to 0.4 GB, as all are served. |
| 365 days of 6,000 one-line sales, newest first | 1,443 MB | 87 MB, as for oldest first | A backlog release folds every ended day but the arriving one. |

A small first reservation with a later upgrade was rejected: it is still hold-and-wait, and the semaphore's queue would put single sales behind large batches.

## Fourth pass: bulk ingest with one parser

The machine had load averages of 32 to 155, and consecutive runs of one binary gave 84,000 to 172,000 per s. So the variants ran at the same time, in 4 or 5 rounds of
only the throughput phase of `storesum bench gateway`. Only the ratios within a round mean anything. Gains are in batches-only throughput, each over the row before.

| Change | Its own gain | Also |
|---|---|---|
| The tokenizer reads delimiters, plain strings and positive integers; the library reads every other value | 10% | 6.4 to 3.7 µs a line; 25.3 to 21.9 CPU µs a transaction |
| The log's buffer doubles | None measurable | Thread CPU time under the lock: 4.81 to 4.73 µs a transaction, lower in 3 of 4 rounds |
| The items' hash is computed while parsing | 1.5% | 4.73 to 4.55 µs, in every round |
| Category ids are interned | 3.8% | 4.55 to 4.40 µs, in every round. The second pass could not separate this from noise. |
| One large batch is parsed at a time | 4.7% | Peak resident size 112 to 102 MB. Four batches that share the processors finish together, so recording overlapped no parsing. |
| Not kept: the tokenizer only finds a value's end, and the decoder converts it | | 4.9 µs a line, since each byte is read twice |

| Five rounds | Batches only, per s | Share of the first release | CPU µs a transaction | Peak MB |
|---|---|---|---|---|
| First release | 123,000 to 180,000 | | 19.6 to 20.5 | 122 to 140 |
| The library's tokens | 95,000 to 134,000 | 74 to 85% | 22.3 to 24.0 | 111 to 133 |
| Now | 113,000 to 157,000 | 88 to 96% | 20.0 to 21.3 | 95 to 106 |

The guess that the parser was the whole regression was wrong: it was about a third. In simultaneous profiles, parsing now takes 2.8 s against the first release's 3.0 s. New
under the lock are the shopper hash (about 10% of that time) and the void lookup (8 to 10%). The hash stays there, because during a key migration it depends on which
shoppers the fold holds.

A million mutated lines went through the new decoder and the previous one. That found one fault, a member name that was not a string. Afterward both accepted the same lines
with the same values and gave the same errors, except that 1.6% had another byte offset in "invalid JSON at byte N". `TestSyntaxOfMutatedLinesAgreesWithLibrary` keeps
comparing the syntax with the library's.
