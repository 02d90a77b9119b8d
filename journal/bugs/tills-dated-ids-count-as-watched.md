# After an upgrade, a till's dated ids count as a watcher's

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A till had sent sales such as `3-20261005-7` to 0.5.0. Each day had a return of another store's sale, under an own id of another form. After the upgrade all 12 days were unverified, despite agreeing totals, in a store that never had a watcher.
- **Cause.** 0.5.0 marked no sources, so such ids can be a watcher's, whose sale a till's refund names under another id. A store without lanes had the flag before. A bisection shows that a pair has it since the [fix for old outboxes](old-outbox-lines-counted-as-a-tills.md).
- **Why it is open.** The gateway gets the same lines if a watcher has sent those sales, and then the flag is right: see the case "a till with other ids" of `gateway.TestDatedIDsOfAnOldOutboxAreAWatchersOnceOneContinuesThem`. Removing it would bring back that wrong answer, so no change was tried.
- **Proposed.** Let an operator state that a store has never had a watcher.
- **Test.** `gateway.TestUnknownOriginalFlagsNoDatedIDsOfTheSameTill`, marked as expected to fail.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
