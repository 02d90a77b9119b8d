# A copy of a store with lanes folds an hour again after a central loss

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** Both tiers return to backups of the same version, and one lane has not replayed yet. An hour's cell had 31 baskets and 3,700 cents, and is sent again with 30 and 3,000. An observer of both reads one basket.
- **Cause.** With lanes, the [reduction on a copy](copy-folds-sent-hours-again.md) is left to the adoption that an announcement causes. The aggregators have lost that announcement.
- **Considered, not built.** Reducing at each start on a copy, as without lanes. Every such restore would lose its hours and categories.
- **Tests.** `gateway.TestCopyWithLanesFoldsNoHourAgainAfterACentralLoss`
