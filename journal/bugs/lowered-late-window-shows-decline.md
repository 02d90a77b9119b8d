# A lowered late window showed a false decline

**Found by** an independent tester (a model).

**Symptom.** `late_window_hours` fell from 48 to 6 while a store with an open day was offline. Equal days compared as -25%.

**Cause.** The aggregator inferred the day's close from the current catalog, which the gateway had not received. So the day's reserve was missing from one side only.

**Fix.** A withheld day with a reserved hour is open, however old it is. The gateway's own report comes before the inference.

**Tests.** `query.TestDayWithAReserveIsOpenUnderAnyLateWindow`. The generator of the property tests now also leaves reserves on earlier days.
