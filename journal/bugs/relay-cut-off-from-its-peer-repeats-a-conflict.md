# A relay of 0.5.0 that was cut off from its peer repeats a resolved conflict without a flag

Open.

- **Found by** an independent tester (a model), on real processes. A regression of 3f5223c68, whose parent flagged the day. 0.5.0 is wrong too.
- **Symptom.** Under 0.5.0 the link between the relays is down, and one relay's conflicts are entered again and resolved. The gateways are upgraded. The other relay, still on 0.5.0, gets those lines after their ids' owners are deleted. The day is exact with 5000 of 3500 cents, in 4 of 4 runs.
- **Cause.** `mayRepeatUnmarkedRejection` assumes that a relay with a current claim has no line of its peer left. A claim covers only the lane's own lines.
- **Proposed,** not built. At the upgrade, count a relay as behind if its or its peer's last claim had one copy, until it claims two. No fix was tried.
- **Test.** `gateway.TestOldRelayThatWasCutOffFromItsPeerFlagsARepeatedConflict`, marked. It checks the missing flag, not the sum.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
