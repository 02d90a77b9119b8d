# A takeover forgot that totals had shown missing refunds

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Totals showed 12 missing returns. After a takeover, the totals of the earlier days made the day of those sales exact, while the returns' day was still a mismatch.
- **Cause.** Neither the summary nor the doubts say which day a flag depends on.
- **Fix.** The adopted flags of the two windows before a mismatched day with lanes stay until that day's totals agree in refunds. A mismatch that only the outboxes know flags all of both windows.
- **Failed attempt.** Flagging both windows for each inherited mismatch also did so for an adopted one of sales only, since doubts often outlast the version that lists them.
- **Cost.** After an offline takeover, a mismatch of sales flags both windows until its totals are sent again.
- **What remains.** If the mismatch is cleared before the takeover, the earlier days' own totals end their flags. Binding each adopted flag to a later cleared day was rejected: such a day seldom gets agreeing totals, so imported history before any clearing would stay unverified. It needs the dependency in the summary. The flags are [lost too](takeover-forgets-refunds-of-a-changed-mismatch.md) if an acked mismatch of sales becomes one of refunds while the gateway is offline.
- **Tests.** `gateway.TestTakeoversKeepTheFlagsOfMissingRefundsUntilTheirTotalsAgree`, `gateway.TestTotalsVerifyADayBeforeALostMismatchOfSales`. `gateway.TestOwnTotalsEndNoAdoptedFlagOfClearedMissingRefunds` is marked.
