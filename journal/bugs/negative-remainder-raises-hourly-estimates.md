# Hourly estimates omit a negative remainder

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A category has cells of 500 cents in both of a store's hours, and a coupon of 100 cents without an hour. The estimates sum to 1,000 cents, above the daily 900.
- **Cause.** `prorateDay` divides the remainder only among the hours without a cell, and drops it if there is none.
- **Considered, not built.** Dividing it among all hours. An estimate would then be below that hour's own cell.
- **Tests.** `estimate.TestHourlyEstimatesIncludeANegativeRemainder`
