# A takeover forgot the sale's day of a refused direct refund

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 12 direct returns got 409, and the gateway was killed before the next release. Their day was a gap, and their sales' day was exact without 1,200 cents.
- **Cause.** An entry gets its original's day at a release. Until then the outboxes' doubts had only its own day, and no lane replays a direct post.
- **Fix.** The doubts have the days that each such entry would change, also if the line is malformed or a conflict. If the original is not recorded yet, they have each day that it can be of.
- **Considered and rejected.** Setting the entry's `original_day` at the refusal: a day that is a gap already would then add it to a version before the release.
- **Cost.** A takeover within the hour of a refused refund of an unknown receipt makes gaps of two correction windows.
- **Tests.** `gateway.TestTakeoverBeforeTheReleaseKeepsTheDayOfARefusedRefundsSale`, `gateway.TestRandomDirectPostsFlagEachDayThatTheyChange`
