# The fault checker allows too few unverified days before a withheld day (open)

- **Found by** the fault checker, at seed 6301, in a store without lanes.
- **Symptom.** `coverage`: after a clone's start on 2027-06-08, store S6 had 04-07 unverified "without a cause".
- **Cause.** The checker's model. The clone listed 06-06 as a gap too, which `listSuspectDays` does for a day with unreleased sales. `flagPossiblyLost` flags the window before each such day, and the days with refunds of the window before that, as in 0.5.0. So 04-07 is 60 days before the gap. `recoverFromLoss` allows lost sales from 3 days before the scenario, but unverified days only from 61 days before it.
- **Why it is rare,** by reading. The earlier scenarios' causes never end, and usually cover those days. This store had had none for 79 days.
- **Not changed.** Counting both windows from the first lost day would make the checker accept two more days. `TestPromisesHoldUnderFaults` has the same scenario, so it can fail in this way.
