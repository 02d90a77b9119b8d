# `tills_retry` in a new bundle covers the rest of an earlier downtime

- **Found by** an independent tester (a model). The earlier fix of this case was incomplete.
- **Symptom.** A gateway is down overnight, and starts with a bundle that newly sets `tills_retry`. The downtime's second day is exact.
- **Cause.** After over 70 minutes, a start does not trust the system clock, so the restart first has no length. The first commit marked that, and forgot that `tills_retry` had been off. The restart then grew, as a covered one. The earlier test had a manual clock, which knows the length at once.
- **Fix.** `lacked_tills_retry` stays until an aggregator's clock has measured the restart. A jump of the clock before then is marked too.
- **Test.** `gateway.TestTillsRetryInANewBundleCoversNoDowntimeThatIsMeasuredLater`, which also requires that the next downtime is covered.
