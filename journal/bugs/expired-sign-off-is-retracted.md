# A sign-off that had expired was retracted

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A retired lane's last day became `missing_lane` for good, when the standby was active for a moment days later.
- **Cause.** The peer reported only the end of its activity, so each earlier sign-off was cut at its start.
- **Fix.** The peer also reports when it became active, and when its activity before that ended. A sign-off that follows the earlier period holds until the later one.
- **Cost.** After two active periods that the other gateway did not see, or a restart of the peer, the start is unknown, and the whole sign-off ends.
- **Test.** `gateway.TestSignOffHoldsUntilThePeerBecomesActive`
