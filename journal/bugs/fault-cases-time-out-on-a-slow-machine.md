# Two fault cases reached their timeout in one CI run

**Found by** CI, on a commit whose full run had just passed on the same machine.

**Symptom.** `TestSixtyDaysOfflineWithOldCorrections` and `TestFiveAggregatorsKeepEachEditThroughLostDisksAndARepair` reached the fixture's 90 s, in the same minute and a half. The first made progress throughout, at 13 s for each ten days instead of about 1 s. Gateways of both logged late replies from aggregators. No assertion on data failed.

**Cause.** Not proven. The run recorded no load or disk latency.

| Hypothesis | Experiment | Result |
|---|---|---|
| The other packages take the cores | The whole suite beside other work, at a load average of 100 to 170 on 32 cores | Both passed, in under 17 s and in 32 s: a wrong guess |
| A hang | Six further runs of the package on busy cores | Both passed each time |
| A slow disk | `strace -e inject=fsync,fdatasync:delay_enter=N` | 8 and 34 s without a delay, 17 and 44 s with 5 ms, 47 and 69 s with 20 ms |

The tests make about 2,900 and 8,000 syncs, many in sequence. By extrapolation both reach 90 s at 35 to 45 ms for each, and an idle sync took 0.4 ms. So a slow period of the shared disk fits.

**Change.** `.ci/test` runs at most 13 tests of a package at once, instead of 17 on 32 cores, so that fewer processes share the disk. Whether that would have saved this run is unknown. No test's timeout or workload changed.

**Rejected.** A temporary directory in memory makes every sync immediate, and so narrows the windows in which the faults strike. A longer timeout changes the tests' limits.
