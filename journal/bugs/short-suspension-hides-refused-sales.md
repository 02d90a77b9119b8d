# A short suspension hid refused sales

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If the virtual machines of all relays were suspended for 30 to 60 s, sales that tills could not post meanwhile were missing without a flag.
- **Cause.** `isPause` took a wall clock step under a minute for [a correction](clock-step-makes-relay-downtime.md).
- **Fix.** Each clock has the same threshold of 30 s again. Such a suspension and [such a correction](forward-clock-step-flags-a-lane.md) give the same readings, and a false gap is the smaller harm.
- **Method.** The clocks of a `synctest` bubble cannot diverge, so the test passes a wall clock step to `isPause` and applies its verdict.
- **Test.** `relay.TestShortSuspensionOfAVirtualMachineFlagsTheRefusedSale`.
