# An import closes its days in one request

**Problem.** A close runs a release, compares the control totals of every day and writes a checkpoint, so it costs time in
proportion to the history. An import without totals avoided that by skipping the days that its first close had released.
Totals need to reach the gateway for each day, so `--totals` and `--trust-files` sent one close a day
(`TestExactImportNeedsFewCloses`).

**Decision.** `POST /v1/days/close` stores the totals of many days, and runs one release and one commit. The close of one
day is its special case, and the importer no longer skips days. A refusal is not rolled back, so all days are checked
before the first change. The limit on remote guesses still counts each date. The importer sends 5,000 days a request, to
stay under the 1 MiB limit of a command.

Seconds for `--trust-files` with 12 sales a day, on 4 cores and a disk that other jobs used:

| Days | One close a day | One request, two runs | The same without totals |
|---|---|---|---|
| 365 | 4.99 | 0.16, 0.19 | 0.13, 0.15 |
| 730 | 11.58 | 0.15, 0.24 | 0.13, 0.21 |
| 1,460 | 32.24 | 0.38, 0.40 | 0.38, 0.53 |
| 2,920 | not run | 7.62, 4.22 | 5.55, 9.19 |
| 5,840 | not run | 9.26, 23.08 | 11.40, 16.25 |

The step between 1,460 and 2,920 days occurs without totals too, and was not profiled. It is mostly system and waiting
time: the user time of the five sizes was 0.11, 0.19, 0.34, 1.03 and 2.69 s. The probable cause is that the cell store
writes a file for each day once it has over `maxOverlayCells` (2,048) changed cells.

**Not built.** An incremental close would still cost a request and a durable commit for each day, and needs another
checkpoint format.
