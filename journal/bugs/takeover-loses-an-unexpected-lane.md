# Other lanes prove the day of a lane that is not expected

- **Found by** an independent tester (a model), on real processes. 0.5.0 has it too.
- **Symptom.** A lane sold on the day before its `from`, as the manual allows, and was switched off. After a takeover that day was exact with 2,000 of 8,000 cents.
- **Cause.** Any listed lane may deliver, but only the expected ones are asked for evidence.
- **Fix.** Such a line marks its day `OUTSIDE_LANES`, unless it is the copy of an expected lane's. Each reply has the mark at once. The summary gets it at the next release, since an earlier version would time one basket.
  A mark for each heartbeat of such a lane would time nothing, but an idle relay after its `to` would mark every day.
- **Cost.** After a takeover the day needs control totals, even if the lane returns.
- **Test.** `gateway.TestOtherLanesDoNotProveTheSalesOfAnUnexpectedLane`, `recovery.TestRandomTakeoversChangeNoExactDay`.
