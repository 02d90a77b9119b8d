# A rebuild during a partial resend deleted the unsent days

- **Found by** the developers (models), by reading the code, and reproduced in a unit test. The days were gaps with no sales.
- **Cause.** After a central loss, a state of over 64 MiB is sent as partial versions. A rebuild between two of them adopted the partial one, and so deleted the only copy of the earlier days.
- **Fix.** A rebuilt gateway keeps each of its days that the central version lacks, lists as withheld, and that precedes the correction window.
- **Cost.** Those days are still gaps until control totals or a clearing. An unsent day within the window is recorded again from the log.
- **Test.** `gateway.TestRebuildDuringAPartialResendKeepsTheUnsentDays`
