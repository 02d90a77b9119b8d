# Hourly estimates summed to more than the daily figure

**Found by** an independent tester (a model).

**Symptom.** Ten equal hours and a daily figure of 2,005 cents gave 2,010.

**Cause.** Each hour was rounded alone.

**Fix.** The running sum is rounded, and each hour takes the difference. Rounding down would lose up to a cent in every hour.

**Tests.** `estimate.TestHourlyEstimatesSumToTheDailyFigure`.
