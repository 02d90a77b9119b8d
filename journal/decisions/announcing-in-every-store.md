# Only stores with lanes announce their releases

## Problem

A gateway on a snapshot [folds hours again](../bugs/copy-folds-sent-hours-again.md) if the aggregators have lost its later heartbeats and versions.
An announcement before each push closes that, except after a central loss. It was built before, and its cost was not known.

## Measurement

`storesum bench storm-hour --days 7 --rate 20 --window 6s` with 2,400 stores, in a trial build whose scripted stores announce. The three aggregators and the
driver shared 4 cores of a loaded machine. The runs alternated; a fourth with announcements gave no report. The trial's oracle misnumbers announcements, so answers were not judged.

| | Without | With |
|---|---|---|
| Pushes a release | 1 | 2 |
| CPU time of the busiest aggregator in the storm, s | 1.74, 1.92, 2.29, 2.03 | 2.47, 2.09, 2.92 |
| Release to visible, p99, ms | 492, 496, 951, 915 | 1,791, 1,114, 2,225 |
| Median ack of the burst, ms | 728, 705, 949, 1,217 | 1,298, 960, 1,538 |
| Drain, ms | 1,409, 1,539, 1,950, 1,677 | 2,065, 1,642, 2,511 |
| Release to visible with `--slow-links`, one run | 1,222 | 1,932 |

The target of 2,000 ms is barely met with 24,000 stores, so this is not enabled. The benchmark's stores have no lanes, so its figures omit this cost for stores that do.

## Cheaper options, none built

| Option | Cost |
|---|---|
| Announce at a random time in the minutes before a release | No delay, and the second push leaves the storm. A start that finds its own open announcement must reduce that hour to totals, so an ordinary restart in those minutes loses categories. A backlog still needs two pushes. |
| A setting for stores whose gateway runs on a virtual machine | None for other stores. The operator must know that snapshots exist. |
| Save the announced time as a promise, like a claim, and not as a version | No summary, sums or cache entry changes, but the round trip stays. It needs a new message. |
