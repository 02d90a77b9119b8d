# Hourly estimates omitted a negative remainder

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A category has cells of 500 cents in both of a store's hours, and a coupon of 100 cents without an hour. The estimates summed to 1,000 cents, above the daily 900.
- **Cause.** `prorateDay` divided a store's remainder only among its hours without a cell, and dropped it if there was none.
- **Fix.** The remainders that no hour has taken are summed. A negative sum lowers every hour of the selection in proportion to its estimate. Replies that kept the bound are unchanged.
- **Considered, not built.** Dividing it among the store's own hours. A store with no hourly row, or with only negative ones, would still break the bound.
- **Wrong guess.** That an estimate must not be below its hour's cell. If the cells sum to more than the day, one must be. A negative remainder already did that to an hour with other stores' cells.
- **Tests.** `estimate.TestHourlyEstimatesIncludeANegativeRemainder`, `estimate.TestHourlyEstimatesNeverExceedTheDailyFigure`
