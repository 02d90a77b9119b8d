# A relay's claim hid an outage of all tills

- **Found by** an independent tester (a model).
- **Symptom.** No till reached a pair of relays from 10:00 to 20:00. The day was exact with 100,000 of 600,000 cents. Without lanes it was a gap.
- **Cause.** `findSilentDays` skipped every day that lanes cover, although a relay's claim shows only that the relay ran.
- **Fix.** Silence is judged on each day with a relay, which is a lane that reports `copies`. Such a store needs its closures in the chain file, like one without lanes.
- **Tried and considered.** It had to follow the fix of the [doubled activity](replay-doubles-usual-activity.md), or each takeover would have made false gaps.
- **Test.** `gateway.TestRelaysClaimDoesNotExplainTheSilenceOfItsTills`
