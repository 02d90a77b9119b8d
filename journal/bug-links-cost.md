# What atomic commits and content-based links cost the tills

`storesum bench gateway`, three alternate pairs on 4 cores of a busy machine (load average 20 to 50).

| Figure | Before | After |
|---|---|---|
| One transaction, p50, ms | 1.76, 1.24, 0.67 | 1.44, 2.20, 0.62 |
| One transaction, p99, ms | 6.52, 4.38, 1.56 | 5.00, 7.66, 1.45 |
| Batches, thousand transactions a second of ingest | 143, 136, 207 | 117, 120, 149 |
| CPU a transaction, µs | 23.6, 23.7, 16.2 | 24.6, 24.1, 20.3 |
| Disk, MB | 53.6 | 53.8 to 53.9 |

The latency of one transaction differs by less than the noise. Batches are 12% to 28% slower. The likely cause, not
profiled: a sale takes 7 index lookups instead of 2, and each return has its sale's links checked at the commit. The
second build also had that hour's fixes of restores.

On an idle machine, the median loss was 21%; see [the figures](fourth-release-figures.md). In those runs the storm benchmark's
oracle, which still had the old comparison rules, refused 13 to 20 of about 50 checked answers. It was corrected afterward, and the timings were not repeated.
