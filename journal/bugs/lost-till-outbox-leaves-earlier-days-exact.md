# A till's lost outbox left earlier days exact

- **Found by** an independent tester (a model), before the release.
- **Symptom.** An offline till confirmed the return of an earlier day's sale, and its disk was replaced. That sale's day was exact without the refund.
- **Cause.** The hole between two outboxes was a loss only for a relay, as if a till's lines changed only their own day.
- **Fix.** That condition is deleted.
- **Cost.** Replacing a till that has not signed off makes the correction window unverified.
- **Test.** `gateway.TestUnreportedTimeOfALaneFlagsTheWindowBeforeIt`
