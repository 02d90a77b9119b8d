# A rebuild during a partial resend deleted the unsent days

- **Found by** the developers (models), by reading the code, and reproduced in a unit test. The days were gaps with no sales.
- **Cause.** After a central loss, a state of over 64 MiB is sent as partial versions. A rebuild between two of them adopted the partial one, and so deleted the only copy of the earlier days.
- **Fix.** A rebuilt gateway keeps each of its days that the central version lacks and lists as withheld, that precedes the correction window, and whose last change precedes that version.
- **Failed attempt.** Without the last condition, the rule also kept a day of a history import that was released after the central version. Its cells held refunds and late postings of other days, which the log recorded again, so they counted twice. An independent tester (a model) found it. The [next attempt](bug-damaged-day-deletes-unsent-days.md) failed too.
- **Cost.** Those days are still gaps until control totals or a clearing.
- **Open.** An unsent day that changes between the partial version and the rebuild loses its cells, since keeping it can count twice. `gateway.TestRebuildKeepsAnUnsentDayThatChangedAfterThePartialVersion` is expected to fail.
- **Test.** `gateway.TestRebuildDuringAPartialResendKeepsTheUnsentDays`, `gateway.TestRebuildAfterAnInterruptedHistoryImportCountsNoSaleTwice`
- **Later.** The marked test passes under [the signed balance](signed-balance.md), but the rule is unchanged, so the limit remains with `--rebuild` or two damaged checkpoint copies.
