# An outdated log mark made a needless gap

- **Found by** an independent tester (a model), by reading.
- **Symptom.** A gateway took itself for a snapshot after a failed second claim, or when another aggregator still had a mark from before its recovery.
- **Cause.** A mark had no epoch, and the check was enabled by a flag that a failed claim resets.
- **Fix.** The mark has its epoch, and one that precedes the disk's last claim is ignored. A process checks marks only before its first claim. The epoch replaces the zero bytes that identified the disk's key, so another disk's mark now passes with probability 2^-20, which costs a gap.
- **Test.** `gateway.TestLogMarkOfAnEarlierEpochIsIgnored`, `gateway.TestOwnLogMarkAfterAFailedClaimIsIgnored`
