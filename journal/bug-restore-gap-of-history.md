# A restore's gap omitted imported history

- **Found by** an independent tester (a model).
- **Symptom.** A day 40 days back was exact with 130,189 of 258,112 cents.
- **Cause.** The gap covered only the correction window.
- **Fix.** It covers every recorded day, for an accepted loss and for a new gateway. See [the restore of versions](bug-versions-fall-after-restore.md).
- **Cost.** If both tiers lose a store, its days before the correction window can be cleared, but are never exact again.
- **Test.** `cases.TestAcceptedLossIsAGapOverTheWholeHistory`, `cases.TestNewGatewayAfterARestoreListsTheWholeHistory`
