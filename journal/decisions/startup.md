# Start-up time and the gateway's resident size

## Problem

Against the first release, a 10-row import had gone from 18 to 25 ms, and a gateway from 37.9 to 39.7 MB resident. The guess was package initialization.

## Time

`GODEBUG=inittrace=1` showed 1.38 MB allocated instead of 0.98, but `--help` was only 1 ms slower. `gctrace` and `perf record -e page-faults` found the rest: short commands now
reached a heap of 4 MB, and the first collection starts a thread for each of 32 processors. Validating a catalog also indexed the built-in time zone archive, though the catalog has its own rules.

Medians of 100 interleaved runs in ms, wall (CPU), at a load average of 55. Each column adds to the previous one.

| Command | First release | Before | Smaller binary, lazy tables | No zone archive | First collection at 16 MB |
|---|---|---|---|---|---|
| `--help` | 16.6 (19.7) | 17.7 (20.8) | 16.2 (19.1) | 16.2 (19.3) | 16.4 (19.0) |
| `import --dry-run`, 10 rows | 20.1 (21.1) | 31.5 (39.4) | 24.9 (24.1) | 21.1 (21.9) | 20.4 (21.5) |
| `import`, 10 duplicate rows | 22.5 (23.1) | 42.0 (45.1) | 38.3 (41.2) | 30.2 (26.1) | 30.5 (26.3) |
| `query` by region | 21.8 (22.7) | 30.6 (39.2) | 23.8 (23.5) | 24.0 (23.2) | 22.6 (22.7) |

The last step gains nothing here, as these commands are under 4 MB again. It stays for the next size up: 68 to 53 ms for a query that reads the catalog of 2,400 stores, and 87 to 66 ms
for 16,800 rows. A real import remains 8 ms slower. It now also reads the gateway's status and rejections and closes the day, and under `strace` the close alone took 5 ms.

## Memory

A gateway maps nearly all of the binary. `storesum bench gateway`, `resident_mb` of each run, at load averages up to 175:

| Build | Resident | Anonymous | Peak during releases |
|---|---|---|---|
| First release | 37.2, 37.6, 37.6, 37.6, 39.1 | 13.9 to 15.8 | 39.1 to 43.2 |
| Before | 40.9, 41.2 | 15.7, 16.0 | 49.2, 50.3 |
| Without the [Parquet writer](export-libraries.md), and with the changes above | 37.9, 39.0 | 14.6, 15.4 | 46.1, 47.5 |
| Not kept: heap profiling off after recovery | 39.4, 40.2 | 15.6, 16.8 | 44.7, 55.7 |
| Four processors and no heap profiling, before recovery | 36.6, 36.7, 38.5 | 13.0 to 15.1 | 43.2 to 46.4 |

The gateway had limited its processors only after recovery, when the collector had already started its threads for all 32. That gain needs a machine with more than four cores. The peak is still
about 3 MB above the first release's, and its cause was not isolated. The live heap is mostly return routes (1.25 MB), the Bloom filter (0.8) and the open days' folded rows (0.7).
