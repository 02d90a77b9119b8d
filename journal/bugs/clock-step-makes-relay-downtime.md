# A clock correction of 45 s was a gap

- **Found by** an independent tester (a model), before the release.
- **Symptom.** NTP stepped both relays forward. The day was `missing_lane`, with all of its sales.
- **Cause.** Each forward step of the wall clock of 30 s counted as a suspension.
- **Fix.** On Linux, `CLOCK_BOOTTIME` shows a suspension of 30 s. A step of the wall clock counts only from a minute on, as for a gateway.
- **Considered and rejected.** The boot time alone: it can stand still in a paused virtual machine, whose refused sales would then be missing with no flag.
- **Cost.** A step of a minute at both relays is still a gap, as is one of 30 s on other systems. A virtual machine's suspension of under a minute can go unnoticed.
- **Test.** `relay.TestSmallClockCorrectionIsNoPause`
