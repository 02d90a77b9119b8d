# Cutting the cost of a storm

## Problem

A storm cost each replica about 2 s of CPU, of which the join and the handshakes explained 0.5 s. The first profile had the join at 26%, in-memory rollups at 23% and handshakes at 8%.
The rest was spread over gRPC, system calls, allocation and scheduling.

Unless marked quiet, runs shared 32 cores with other work at a load average of 25 to 170, and equal runs differ by up to a factor of two. Variants alternated.
"Storm" is `storesum bench storm-hour --days 31 --window 2s --rate 0`. "Join" is `BenchmarkStorage/Storm -stores 2400 -cells folded`, with the variants side by side.

## Each change

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| TLS resumption | Server µs per handshake, `BenchmarkHandshake` | 660 | 359 | Yes |
| P-256 instead of X25519 in the hybrid key exchange | The same, resumed | 359 | 318 | Yes |
| P-256 without ML-KEM | The same | 318 | 186 | No: 30 ms a storm is not worth losing post-quantum secrecy |
| Long-lived staging workers | Storm CPU, s | 1.42, 1.37, 1.91 | 1.35, 1.57, 1.45 | Yes; the gain is inside the noise |
| A commit waits up to 1 ms for deltas being staged | The same | 1.35, 1.57, 1.45 | 1.20, 1.50, 1.66 | Yes; inside the noise, as was 3 ms |
| A late return does not prefetch its whole segment | Join CPU, ms | 252, 349, 409 | 204, 298, 390 | Yes, but see below |
| The record is built, not decoded from its own encoding | The same | 204, 298, 390 | 192, 281, 340 | Yes |
| Branch-free varints and minimum/maximum | The same | 187, 232, 218, 222 | 176, 211, 208, 212 | No: 1% of a storm |
| The live window is a quarter of its queue, at least 160 KiB | Storm drain, ms | 806, 1,090, 1,555 | 656, 667, 658 | Yes |
| The same at 200 queries/s | | 1,789, 2,456, 1,568 | 1,895, 774, 1,085 | |
| The backlog window grows too | Live ack p99 beside reconnecting stores, ms | 139, 77, 43 | 203, 278, 85 | No. The two rows above still had it. |

Resumption weakens no check. Both sides verify the certificate that the session recorded, and the gateway keys its session by its own certificate, so a renewal is used at once.

## One representation from wire to WAL: not built

Of a 290 ms join, decoding rows took 37 ms and encoding columns 65 ms. If gateways sent columns, each replica would still decode them to check the threshold and the digest, and a layer
is a difference, so late returns would still be encoded. That leaves at most 0.1 s of 1.3 s, for a second wire format and the column codec in every store.

## A history larger than memory

On 16 GiB machines a storm took 2.5 s. Late returns look up old cells in almost every store-day of the last 30 days, which a machine with 125 GiB always has cached. Dropping the
segment prefetch had been measured only there. With the segments evicted, on one goroutine:

| | Time | Major faults |
|---|---|---|
| One page at a time | 8.0 s | 66,988 |
| Each delta first asks for all of its store-days | 1.4 to 1.8 s | 405 |
| Cached | 0.2 s of CPU | |

Storage now keeps the correction window cached, up to 4 GiB, and prefetches by delta outside it.

## Result

Quiet machine, 400 days, no queries, three runs each, with the protocol's batching and the new rollups included:

| | First release | Now | Target |
|---|---|---|---|
| Drain, ms | 522 to 582 | 374 to 513 | 330 |
| Release to visible p99, ms | 386 to 445 | 260 to 333 | 250 |
| Storm CPU, s | 1.58 to 1.67 | 1.18 to 1.63 | 0.9 |

About 40% of the last profile was rollup work, much of it for the benchmark's own visibility probes.
Two costs rose on the loaded machine. A live ack beside reconnecting stores took 43 to 139 ms against 35 to 69, while those stores drained in half the time.
A rebuild ran at 78 to 101 MB/s against 117 to 139; fragments add copies and rollups are built meanwhile, and the noise did not let us separate the two.
