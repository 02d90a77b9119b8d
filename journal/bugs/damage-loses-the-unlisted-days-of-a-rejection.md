# Damage to the rejected list loses the gaps that await a release

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** A return is rejected, and the file `rejected` is damaged before the next release. Its sale's day stays exact. A refused direct post leaves no gap at all.
- **Cause.** Those gaps wait for a release, so that no version times a basket. Until then only the entry has their days, and recovery takes the days of lost entries from the summary.
- **Fix.** The commit of a new entry logs those days with the time of the rejection. If the file is lost, recovery adds the days whose time is not yet released.
- **Cost.** One log record and a lookup of each original, for a batch with such a rejection. After damage, an entry that was resolved within its hour is a gap until totals agree.
- **Not covered,** by reading. If the original arrives between the rejection and the damage, both before one release, only a direct post flags its day.
- **Tests.** `gateway.TestDamageBeforeTheReleaseKeepsTheDayOfARejectedRefundsSale`, `TestDamageBeforeTheReleaseKeepsTheDaysOfARefusedDirectPost` and `TestDamageAfterTheReleaseRestoresNoGapOfAResolvedRefund`.
