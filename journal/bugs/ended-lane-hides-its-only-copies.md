# Ending a lost lane hid its only copies

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A cut-off relay confirmed a backlog and a return of earlier days, and was lost. The operator gave its lane a `to`. Only the day of the loss was a gap; the earlier days were exact without those lines.
- **Cause.** Only a returning relay made its unreported time a loss.
- **Fix.** The time after a lane's last claim is a loss once an edit removes the lane from that day, or once the day after its `to` has ended. Totals or a clearing of that day do not prevent it.
- **Wrong guess.** I first meant to judge a lane at the end of its `to`. A gateway that restarts over that midnight releases before the lane has reconnected.
- **Cost.** Deleting a lane that has not signed off makes the correction window unverified, also if it lost nothing.
- **Test.** `gateway.TestUnreportedTimeOfALaneFlagsTheWindowBeforeIt`
