# A copy of a store with lanes folds an hour again after a central loss

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** Both tiers return to backups of the same version, and one lane has not replayed yet. An hour's cell had 31 baskets and 3,700 cents, and is sent again with 30 and 3,000. An observer of both reads one basket.
- **Cause.** With lanes, the [reduction on a copy](copy-folds-sent-hours-again.md) is left to the adoption that an announcement causes. The aggregators have lost that announcement.
- **Wrong guess.** That a fix must reduce at each start on a copy, so that every such restore would lose its hours and categories. A second developer (a model) noticed that the usual copy is older than the aggregators' version, and adopts it.
- **Fix.** With lanes, the reduction [waits for the claim](../decisions/quarantine-at-the-claim.md). An adoption cancels it. Otherwise the gateway undoes its releases since the start, and reduces the copied days.
- **Cost.** A copy with lanes that has exactly the aggregators' version loses the remaining detail of its gap, as one without lanes does.
- **Tests.** `gateway.TestCopyWithLanesFoldsNoHourAgain`, `gateway.TestCopyWithLanesFoldsNoHourAgainAfterACentralLoss`, and `gateway.TestCopyWithLanesKeepsTheHoursAfterTheAnnouncement` for the usual copy.
