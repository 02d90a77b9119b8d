# A rebuild during a partial resend deleted the unsent days

- **Found by** the developers (models), by reading the code, and reproduced in a unit test. The days were gaps with no sales.
- **Cause.** After a central loss, a state of over 64 MiB is sent as partial versions. A rebuild between two of them adopted the partial one, and so deleted the only copy of the earlier days.
- **Fix.** A rebuilt gateway keeps each of its days that the central version lacks, lists as withheld, and that precedes the correction window, if their digests sum to the summary's `unsent_digest`. Only a partial version sets that field.
- **Failed attempt.** Without the digest, the rule also kept a day of a history import that was released after the central version. Its cells held refunds and late postings of other days, which the log recorded again, so they counted twice. An independent tester (a model) found it.
- **Cost.** Those days are still gaps until control totals or a clearing.
- **Open.** If the unsent days change between the partial version and the rebuild, or one is within the window, the digest differs and none is kept. Nor is any if an earlier release sent that version. Those before the retained log are then gaps with no sales. One sum cannot show which days are unchanged, and keeping a changed one can count twice. `gateway.TestRebuildKeepsOldUnsentDaysBesideOneInTheWindow` is expected to fail.
- **Test.** `gateway.TestRebuildDuringAPartialResendKeepsTheUnsentDays`, `gateway.TestRebuildAfterAnInterruptedHistoryImportCountsNoSaleTwice`, `uplink.TestHistoryOverThePushLimitLeavesInParts`
