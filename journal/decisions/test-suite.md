# A test suite that passes on any machine and at any hour

Measured on a shared machine of 32 cores, at load averages of 80 to 270.

## Cores

| Run | Result |
|---|---|
| `go test ./...` | Passed in 139 s, with 18 CPU minutes |
| The same under `taskset` on 2 cores | Passed in 637 s. Slowest packages: `faults/cases` 217 s, `faults/checker` 155 s, `upgrade` 102 s |
| `-race -short` | Passed in 536 s, of which `query` took 478 s |
| `-race -short`, started for 32 cores and then confined to 10 | Failed: 10 fault cases and a storm test ran into their timeouts, and 7 query tests into the product's 1 minute |

The last run was an accident: Go had chosen 32 packages of 32 parallel tests. It shows that the timeouts cover a finite
contention. Longer timeouts would weaken the fault tests, so CI runs 8 packages at a time.

That was not enough for `query`: beside two more copies of itself, one query again exceeded the minute under the race
detector. With `-short`, its random histories now have 6 categories and 35 days; that seed fell from 163 s to 15 s, at
a lower load. The run without `-short` keeps every size.

## Time of day

The demo and several tests follow the real clock. With `go build -overlay` supplying the time, `demo --stores 24 --exit`
passed at 12 end times, some with a change of clocks in their 15 days. Its one known failure came from a first partial
day with fewer than 10 shoppers, which the demo now skips. The process tests that read the clock passed at 00:01, 05:02,
13:40 and 20:31 UTC. A run across midnight was not tried.

## A deleted segment that is never reported

`TestSegmentsDamagedWhileRunningAreRepaired/deleted` failed in 1 of 3 whole runs, with 3 of 6 segments reported. The
first dropped day requests a checkpoint. If its merges precede the scrubber, they rewrite the other deleted segments
from their intact mappings, and nothing is left to report. A scrubber delayed by 150 ms a day reproduced it: 2 days were
reported, and the other 4 had new files. The test was wrong. It now requires for each segment a report or, if it was
deleted, a checkpointed successor. It passes with the delayed scrubber, and fails with none.

## Where the suite's time went at 0.6.0, and directories in memory

`.ci/run` took 25 to 29 minutes, and two runs had failed on the fault cases' timeouts. With `TMPDIR` on a tmpfs, the same suite passed whole at a load average of 80 to 100 on 32 cores.
That fits the earlier finding that 20 ms of fsync delay slows the two failed cases to 47 and 69 s. The failed run itself cannot be repeated, so its cause stays inferred.

| Package, on the tmpfs and the loaded machine | Wall, s | CPU, s |
|---|---|---|
| `faults/cases` | 349 | 1,640 |
| `faults/checker` | 161 | 860 |
| `upgrade` | 87 | 930 |
| `analyst` | 100 | 320 |
| `gateway` | 61 | 195 |

The work is a few minutes of 32 cores. The rest was three packages at a time, and under the race detector a few serial packages: `gateway` took over 8 minutes and `sums` 7, on one core each.

| Change | Why not otherwise |
|---|---|
| Clusters keep their directories in `/dev/shm`, if it has 8 GiB | A killed process loses no unsynced write on any file system, so no fault is lighter. Unit tests stay on the disk: a tmpfs never reuses an inode number, which the watcher must meet. |
| Unit tests run first, and then five packages of clusters, slowest first | Together they would add their load to the clusters' timeouts. |
| Three serial packages run as four processes each | `t.Parallel` in 800 tests would disturb those that measure the heap. |

No timeout, seed or workload changed. One run of the fault checker failed at a load average of 170: two survivors took 5 s to exclude a killed node, and the next fault came before they had finished.
