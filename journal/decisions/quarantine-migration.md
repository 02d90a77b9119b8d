# Upgrading a directory in mid-quarantine

Six of 632 directories that c5e1586 wrote did not end exact after a whole replay
([how to generate them](../../test/recovery/testdata/README.md)). Comparing each applied log record and the checkpoint with
the tills' journal gave two causes, and showed a third defect that the oracle allowed.

| Change | Failing directories |
|---|---|
| None | 6 |
| The simulated operator corrects outdated fields | 1 of those 6 |
| Also the two changes of the upgrade below | 0 of 632 |

No new seeds were generated after the changes.

## A wrong refund without a flag

In `log_damage-184`, a return of day 9 follows the lost log range, and has no link to its sale of day 5, which is
deleted. The earlier release kept deleting during a quarantine, and had verified every day. So day 5 lacked 300 cents of
refunds by sale date before the upgrade. The upgrade flagged only the window before its own time, from day 7.

The upgrade now also flags the correction window before the quarantine's horizon, as an adoption at that time would
have. The cost is up to one more window of days that stay unverified until a replay.

Rejected without a measurement:

- Flag a day once its balance has a refund. The day would be wrong without a flag until the replay.
- Flag every unproven day. That includes all deleted history, which no replay covers.

The upgrade does not adopt after a finished quarantine whose days are all deleted, so such an error stays there.

## Five mismatches that the test caused

The first guess, a sale that counts twice, was wrong: in `empty_disk-457`, the log and the journal both have 9 sales of
day 3. The checkpoint has control totals of 8, from before a late upload. After the upgrade, the simulated tills sent
only `transaction_count`. A close replaces only the fields that it has, so the mismatch was correct.

The simulated operator now sends all fields if the reply names one that the close omitted. The oracle is unchanged.
Discarding all control totals in the upgrade was rejected, since a count could then end a real mismatch of amounts.

## False mismatches of deleted days

The upgrade discarded the sums of the deleted transactions and kept their control totals, so days 0 to 6 of
`log_damage-184` became gaps. It now discards the totals of a deleted day, unless they already differ.
`TestUpgradeAddsNoMismatchToDeletedDays` fails without that.
