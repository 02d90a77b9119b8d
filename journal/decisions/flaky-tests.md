# Flaky tests

## Problem

A full CI run failed once with "agg-1 answered version 4 of store S1 after version 1002000000000 was acked or answered",
in a test that restores every aggregator twice. That is either a violation of monotonic reads, or a race in the test's monitor.

## Evidence

| Hypothesis | Experiment | Result |
|---|---|---|
| The product falls back during a restore and a reconnection | 306 restore cycles, with a monitor query every 1 ms | No violation |
| It does so while a catalog is installed too | 280 cycles with `cluster apply` at a random delay | No violation |
| A monitor's query starts before the reset of the minimum versions, and a restored node answers it | Hold each query until `/readyz` passes | The same report in 10 of 10 runs |
| That query was delayed by a retransmitted SYN, since the restart took about 1 s | Time the dials across 1,440 kills | None over 500 ms: a wrong guess |

Without an injected delay the race did not recur in 241 runs. The failed run did not log when its query started, so the cause of
that run is inferred. The report now has the start and the duration.

## Decision

The reset waits for the monitor's queries while no aggregator runs. Skipping the answers that span a reset would be simpler,
and would check fewer answers.

## Other causes

These came from running the suite with `GOMAXPROCS=32` on 6 to 8 cores.

- A cancelled hedge outlives its query. In the query fixture it raced with the removal of `t.TempDir`, and with fields that the test replaced.
- With 8 packages and 32 parallel tests in each, 6 tests reached their 90 s timeout under the race detector. With 6 and 16, one did.
  CI now runs 3 packages, and about one test for two cores in each. No test's timeout was raised.

## The wall clock

`TestDashboardDuringOutages` read the date in the test, the aggregators and the browser, and now runs on manual clocks. The operator's tests read it once.

To find others I built the tests and the binary with a `go build -overlay` of the standard library's `time.Now` that adds an offset from the environment.

| Run | Result |
|---|---|
| Every package but `faults/{simulation,links,checker}` and `bench/clickhouse`, in June 2029 | Only three browser tests failed, since Chromium kept the real date: the one above, and two that verify certificates. |
| Each of 130 tests of `operator`, `demo`, `conformance`, `e2e` and `faults/cases` alone, started 2 s before midnight UTC | All passed. |
| The 28 of the first three at 8 more instants: a month's end, the grace period, a day's close, both changes of clocks, 29 February | All passed. |

## A build inside a test's timeout

`TestEarlierAggregatorListsARestoredStoreAsAGap` failed once on busy cores, after 93 s, in `storesum restore`. It compiled commit bba488e three times after its fixture's 90 s timeout had started.
That run's log is gone, so the cause is inferred from the duration. It now compiles once, before the fixture starts, as the other tests of earlier releases do. The timeout is unchanged.

## A paused process that still answers

`TestReplicaCanBeStoppedOnceAResumedOneIsReady` once saw `/readyz` succeed beside a killed and a paused peer. SIGSTOP stops a process only when the thread that receives it is scheduled, and the other threads run until then.
With 16 busy loops on its two cores, an aggregator answered 159 of 300 requests that followed the signal. `localcluster.Node.Pause` now waits for the stop, which took up to 75 ms, and none of 300 was answered.
