# What the fixes of 0.6.0 cost

Release 0.5.0 (`35c90a62`) alternated with a commit of 0.6.0 on an otherwise idle machine of 32 cores (AMD EPYC, 128 GiB), whose host had other tenants.
0.5.0 ran first in each pair, and no run was discarded as a warm-up. Every run is listed in order, and times are in ms unless marked.

- In the storm, each median of 0.6.0 is within the range of 0.5.0. One run had a page p99 of 212, twice the worst of 0.5.0.
- With confirmed requests, its median page takes 1 to 7% longer.
- The gateway ingested 3% slower at first, and 8 to 11% slower after the last fixes.
- **One of three failover runs of 0.6.0 failed**, with a flagged day. Its [cause](../bugs/disk-loss-after-first-reply-moves-lane-start.md) was found later.

## The storm: `35c90a62` and `376a7f8f`

```sh
storesum bench storm-hour --preset large --days 100 --fault kill --rate 4900 --check-every 1000 --json --cache-dir DIRECTORY
```

Each commit had its own cache directory, which its first run filled. Both histories have 1,752,680,708 cells. Every run answered 759 pages a second, and the oracle checked 17 answers of each.

| | 0.5.0 | `376a7f8f` |
|---|---|---|
| Page p99 | 103, 61, 81, 55 | 212, 58, 88, 65 |
| Refused | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Wrong answers | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Drain, s | 4.31, 4.12, 4.35, 4.05 | 4.15, 4.11, 4.56, 4.25 |
| Page p50 | 13.4, 11.3, 11.8, 10.7 | 14.0, 10.9, 12.6, 12.0 |
| Page p99 during the drain | 132, 81, 108, 76 | 74, 74, 118, 90 |
| Long queries, p99 | 903, 705, 1,205, 565 | 889, 691, 1,426, 1,030 |
| Release to visible, p99 | 1,815, 1,808, 1,966, 1,666 | 1,764, 1,821, 1,995, 1,925 |
| `storm_cpu_s` | 15.7, 14.3, 15.8, 14.2 | 15.1, 15.0, 17.6, 15.9 |
| Go memory, MB | 4,981, 4,292, 4,200, 4,189 | 5,226, 4,305, 4,489, 4,376 |
| Wait for the host's cores, s | 4, 5, 25, 3 | 5, 2, 31, 7 |

The median page p99 is 71 before and 77 after. Each commit missed the target of 100 once, in the run that had just written its history. The 212 arose outside the drain, and was not investigated.
0.6.0 had the higher p50 and p99 in three of four pairs, so a cost of a few percent is possible. Four runs cannot separate it from noise.

## The storm with confirmed requests: `35c90a62` and `f0f84a76`

The same command and method, on a commit that confirms the catalog for each request. Again both histories have 1,752,680,708 cells, and every run answered 759 pages a second, refused none and had no wrong answer among 17.

| | 0.5.0 | `f0f84a76` |
|---|---|---|
| Page p99 | 233, 54, 146, 52 | 131, 57, 77, 61 |
| Page p50 | 12.2, 11.2, 12.4, 11.0 | 12.8, 11.9, 12.5, 11.4 |
| Page p99 during the drain | 332, 68, 199, 68 | 205, 68, 100, 77 |
| Drain, s | 4.05, 4.10, 4.18, 4.20 | 4.16, 4.25, 4.50, 4.15 |
| Long queries, p99 | 1,174, 615, 1,215, 739 | 694, 605, 884, 789 |
| `storm_cpu_s` | 14.7, 14.7, 15.5, 14.8 | 14.9, 15.7, 17.1, 15.5 |
| Wait for the host's cores, s | 12, 5, 6, 2 | 7, 3, 10, 1 |

The page p50 and the storm's CPU time were higher in all four pairs: by 1 to 7% and by 1 to 11%. That is the first consistent difference. The p99 varies more between runs of one commit than between the commits.
The 233 of 0.5.0 also shows that the 212 above needs no cause in 0.6.0.

## The store: `35c90a62` and `88d3dd30`

Each run began with `bench gateway` alone. Then `bench store-failover` ran on 10 cores, beside three `bench day-close` on the other 22.
The wait for the host's cores was 3, 175 and 20 s for 0.5.0, and 15, 541 and 2 s for `88d3dd30`, so the second pair's latencies are the least reliable.

### `storesum bench gateway`

| | 0.5.0 | `88d3dd30` |
|---|---|---|
| `ingest_per_second` | 171,731, 168,027, 172,487 | 166,297, 166,312, 166,897 |
| `transactions_per_second` | 89,007, 86,168, 88,189 | 86,384, 84,508, 86,732 |
| CPU for a transaction, µs | 18.0, 18.7, 18.4 | 18.5, 18.8, 18.7 |
| `resident_mb` | 48.3, 48.8, 50.2 | 49.6, 50.1, 50.1 |
| `quiet_resident_mb` | 47.4, 48.5, 47.0 | 49.3, 49.3, 49.9 |
| `peak_resident_mb` | 56.3, 56.7, 56.4 | 56.1, 60.4, 58.5 |
| `burst_peak_resident_mb` | 130.2, 127.6, 120.6 | 135.7, 131.6, 134.5 |
| `restart_ms` | 357, 357, 353 | 362, 351, 352 |
| `single_p99_ms` | 1.50, 1.99, 1.44 | 1.54, 1.86, 1.51 |
| `disk_mb` | 54.9, 54.9, 54.9 | 54.4, 54.4, 54.4 |

### `storesum bench day-close --baskets-per-day N --identified-share 0.85`

All three runs of both commits gave the same figures. The fewest buyers and the fewest returners were 10.

| `N` | Exact store-days | Sales with their category, by hour | By day | Refunds with their category |
|---|---|---|---|---|
| 1,000 | 140 of 140 | 7.7% | 84.9% | 53.5% |
| 3,000 | 140 of 140 | 38.3% | 94.3% | 60.3% |
| 16,700 | 140 of 140 | 83.4% | 99.0% | 65.9% |

### `storesum bench store-failover --faults 30 --seed SEED --json`

The seeds are 7101, 7102 and 7103. On both commits they confirmed 59,018, 46,191 and 46,376 transactions, and closed 4, 3 and 3 days.

| | 0.5.0 | `88d3dd30` |
|---|---|---|
| Lost | 0, 0, 0 | 0, 0, 0 |
| Doubled | 0, 0, 0 | 0, 0, 0 |
| Inexact days | 0, 0, 0 | 0, 0, **1** |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Answers marked exact during the faults | 5, 12, 0 | 5, 5, 0 |
| Days with late postings | 2, 0, 2 | 2, 1, 2 |
| Their baskets | 1,684, 0, 154 | 757, 0, 110 |
| Longest till wait | 617, 620, 619 | 827, 796, 616 |
| Longest wait for two copies | 12, 84, 37 | 3, 43, 49 |
| p99 through a relay | 4.5, 13.0, 6.0 | 5.6, 22.9, 4.5 |
| p99 direct | 3.0, 7.3, 4.5 | 3.2, 14.7, 2.8 |

With seed 7103, `88d3dd30` exited with status 1. The day 2025-01-06 was `partial`, with the gaps `gateway_replaced` (January 5 to 6), `second_gateway` (January 6), and at least one more that the saved output cut off. Its logs were not kept.
The day was 110 baskets below the tills, which equals the baskets posted late. So the sales were counted, and the failure is a flag that remained.

A seed fixes the faults, but not how the processes interleave. To get logs, that seed ran five more times on 2 cores of a loaded machine: twice at `88d3dd30`, and three times at `7a54a52d`.
None had an inexact day. A later run [reproduced it](../bugs/disk-loss-after-first-reply-moves-lane-start.md), with logs.

## The gateway after the later fixes: `35c90a62` and `efd4c747`

`storesum bench gateway` alone, with a wait for the host's cores under 0.2 s in each run.

| | 0.5.0 | `efd4c747` |
|---|---|---|
| `ingest_per_second` | 182,379, 177,754, 186,421 | 166,891, 158,923, 178,480 |
| `transactions_per_second` | 93,740, 90,163, 96,440 | 80,421, 78,639, 85,388 |
| CPU for a transaction, µs | 17.0, 17.7, 16.6 | 19.4, 20.0, 18.2 |
| `resident_mb` | 48.3, 50.5, 49.5 | 51.3, 51.3, 50.1 |
| `peak_resident_mb` | 55.3, 61.3, 56.8 | 67.1, 63.1, 61.9 |
| `burst_peak_resident_mb` | 122.1, 136.8, 129.1 | 127.3, 124.9, 118.9 |
| `restart_ms` | 355, 354, 352 | 359, 349, 350 |
| `single_p99_ms` | 1.32, 1.43, 1.30 | 1.44, 1.47, 1.38 |

In each pair, ingest is 4 to 11% slower, and 11 to 14% with the folding. The burst's peak no longer differs. No profile says which fix costs that time.

## The gateway after the last fixes: `35c90a62` and `4c1d792a`

The same method, again with a wait for the host's cores under 0.2 s.

| | 0.5.0 | `4c1d792a` |
|---|---|---|
| `ingest_per_second` | 164,798, 169,793, 176,091 | 148,419, 151,259, 161,551 |
| `transactions_per_second` | 84,635, 87,845, 92,402 | 73,841, 76,950, 81,285 |
| CPU for a transaction, µs | 18.9, 18.4, 17.5 | 21.0, 20.1, 19.2 |
| `resident_mb` | 49.8, 49.8, 49.0 | 50.3, 52.9, 54.6 |
| `burst_peak_resident_mb` | 129.7, 136.1, 129.5 | 129.6, 140.4, 122.5 |
| `restart_ms` | 361, 357, 358 | 459, 355, 352 |
| `single_p99_ms` | 1.42, 1.41, 1.50 | 1.43, 1.59, 1.40 |

In each pair, ingest is 8 to 11% slower, and 12 to 13% with the folding.

## Failovers after the last fixes: `35c90a62` and `7625b6e0`

`bench store-failover --faults 30` with the seeds 7101 to 7103 on 10 cores, beside one `bench day-close --baskets-per-day 3000 --identified-share 0.85`, which gave the figures above in every run.
The wait for the host's cores was 0.3, 112 and 0.4 s for 0.5.0, and 21, 1.2 and 0.5 s for `7625b6e0`, so only the third pair compares latencies fairly.

| | 0.5.0 | `7625b6e0` |
|---|---|---|
| Lost, doubled, inexact days, wrong answers | 0 | 0 |
| Baskets posted late | 683, 0, 99 | 943, 0, 0 |
| Median till wait | 7.1, 8.3, 7.5 | 17.1, 9.7, 8.5 |
| Longest till wait | 618, 621, 617 | 881, 770, 617 |
| p99 through a relay | 3.9, 14.1, 4.2 | 4.2, 4.8, 4.5 |

An earlier comparison at `409a9423`, with 12 faults and the seeds 7201 to 7203, had median waits of 15.6, 13.1 and 14.7 against 10.1, 9.2 and 10.3. So the median was higher in all six pairs.

## Not measured

- The storm after `f0f84a76`, and the speed of any later commit.
- The cost of each fix by itself. [Catalog confirmation](catalog-confirmation.md) has its own runs.
- The highest page rate, 2,400 stores, other mixes and faults, sites, and separate machines.
- `bench store-failover` with its default of 200 faults, `bench day-close` with other identified shares, and `bench categories`.
- The speed of imports and watched files.
