# A clearing hid a lane that went missing later that day

- **Found by** an independent tester (a model).
- **Symptom.** A day was cleared at noon, and a lane was then cut off with 20 sales. The day was `complete`.
- **Cause.** `refreshLaneCoverage` skipped every cleared day.
- **Fix.** A clearing covers the time that was released by then. A successor takes the adopted version's released time, or requires the whole day if that version lists a missing lane.
- **Test.** `gateway.TestClearingCoversOnlyTheReleasedTimeOfItsDay`
