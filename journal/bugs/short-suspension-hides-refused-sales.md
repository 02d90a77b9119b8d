# A short suspension hides refused sales (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If the virtual machines of all relays are suspended for 30 to 60 s, sales that tills could not post meanwhile are missing without a flag.
- **Cause.** `isPause` takes a wall clock step under a minute for a correction.
- **Control.** The test passed once with this change: 70 s.
- **Method.** The clocks of a `synctest` bubble cannot diverge, so the test passes a wall clock step to `isPause` and applies its verdict.
- **Test.** `relay.TestShortSuspensionOfAVirtualMachineFlagsTheRefusedSale`, expected to fail.
