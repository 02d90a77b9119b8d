# A clock correction of 45 s was a gap

- **Found by** an independent tester (a model), before the release.
- **Symptom.** NTP stepped both relays forward. The day was `missing_lane`, with all of its sales.
- **Cause.** Each forward step of the wall clock of 30 s counted as a suspension.
- **Fix.** On Linux, `CLOCK_BOOTTIME` shows a suspension of 30 s. A step of the wall clock counts only from a minute on, as for a gateway.
- **Considered and rejected.** The boot time alone: it can stand still in a paused virtual machine, whose refused sales would then be missing with no flag.
- **Undone.** The minute [hid a virtual machine's shorter suspension](short-suspension-hides-refused-sales.md). A step of 30 s at both relays is [a gap again](forward-clock-step-flags-a-lane.md).
- **Test.** `relay.TestSmallClockCorrectionIsNoPause`
