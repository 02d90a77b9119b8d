# Its own totals end the flag of a day that lacks lost imported returns (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** A takeover loses 12 returns that were imported offline, and [flags both days](takeover-drops-imported-returns-of-old-sales.md). The operator imports only the sales again, with totals. Their day is exact with refunds of 0 for 1,200 cents, while the returns' day is flagged.
- **Cause.** The successor inherits a set of days, without which depends on which.
- **Not fixed.** No change was tried. Keeping each inherited day flagged until all later ones of its two windows are verified would also hold days that no return has changed. Importing the returns again is the remedy.
- **Test,** expected to fail. `gateway.TestOwnTotalsEndNoFlagOfLostImportedReturns`.
