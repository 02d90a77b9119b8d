# Estimates left out unavailable stores without a flag

**Found by** an independent tester (a model).

**Symptom.** With two of three aggregators stopped, the stock-outs were a 200 with an empty list. An hourly estimate during which the quorum was lost was `complete`, with 0 of 16,000 cents.

**Cause.** Each reply came from up to 22 separate queries with `allow_partial`. The hourly estimate took its status from one of three, and the stock-outs had none. Neither stated versions.

**Fix.** Every figure of a reply comes from one batch, and the reply has that batch's status, store lists and versions. See [the decision](../decisions/estimates-from-one-batch.md).

**Tests.** `estimate.TestEstimatesStateTheCoverageOfTheirFigures`, `analyst.TestDashboardShowsStockOutsAndEstimates`.
