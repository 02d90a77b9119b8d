# The suspension of an offline gateway marked the day of its reconnection

- **Found by** an independent tester (a model).
- **Symptom.** A machine slept for 45 minutes on day 1 and reconnected on day 3. Day 1 was exact without the lost sales, and day 3 unverified. A machine that booted with its last saved time left the morning of its boot exact.
- **Cause.** The downtime was the interval that the trusted time skipped, at the confirmation. A restart counted as measured once the wall clock agreed with the saved time.
- **Fix.** [A jump is recorded when it is first seen](../decisions/disputed-clocks.md). A restart's end follows the wall clock until a second clock confirms it.
- **Test.** `gateway.TestOfflineSuspensionMarksOnlyItsOwnDays`, `gateway.TestUndoneJumpMarksNoLaterDay`, `gateway.TestCorrectionOfTheBootTimeExtendsTheRestart`
