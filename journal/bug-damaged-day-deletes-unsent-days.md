# One damaged day file during a partial resend deleted every unsent day

- **Found by** an independent tester (a model). One flipped bit deleted the only copy of 47 intact days. No release had the bug.
- **Cause.** The unsent days were kept only if their digests summed to one field of the partial version. One dropped day failed that test for all, and an earlier release sends no such field.
- **Fix.** Each day is judged by the version of its last change, and the field is removed. A rebuild now continues above the last version in the log, so that a later release has a higher number.
- **Cost.** If the damaged day's raw data is deleted, its sum is posted late, to a recent day, and the summary says so.
- **Test.** `gateway.TestDamagedDayDuringAPartialResendKeepsTheOtherUnsentDays`, `gateway.TestRebuildKeepsOldUnsentDaysBesideOneInTheWindow`, `gateway.TestReleaseAfterARebuildIsNoUnsentDay`
