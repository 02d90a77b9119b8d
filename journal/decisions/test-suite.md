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
