# Bounds excluded the sales of an hour that two days share

**Found by** an independent tester (a model).

**Symptom.** After a store moved from Chicago to Denver time, an `hour` row had the bounds -1,350 to 4,050 for sales of 15,000, and was `complete`.

**Cause.** The row's business day was derived from its label. The 25th hour of the day before has the same label, so that day's caveats and flags were not consulted.

**Fix.** A row also has each neighboring day of the range with a slot of that label. The days are now kept with the time bucket, since the caveats asked for them for each row.

**Tests.** `query.TestHourOfTwoDaysHasTheCaveatsOfBoth`.
