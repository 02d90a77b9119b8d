# A relay of 0.5.0 that fell behind after the gateway's upgrade flagged that day

- **Found by** an independent tester (a model), on real processes. It is a regression of [the rule for repeated lines of 0.5.0](conflict-resolved-before-the-upgrade-counts-twice.md).
- **Symptom.** After the gateway's upgrade, one relay of 0.5.0 delivered 20 minutes after the other: without `--peer`, behind a partition, or after a restart. The day was unverified, with the right sum.
- **Cause.** The rule compared the current cursors, which include claims that 0.5.0 never saw.
- **Fix.** The upgrade saves `unmarked_time`, the last time of 0.5.0 on this disk. The peer's cursor counts only while the relay's own ends over a minute (six heartbeats) before that time, or omits the line's time before it. A disk that 0.5.0 never ran on has rejected nothing without a mark.
- **First attempt.** By reading, that minute hid a line that was rejected and resolved within it. Reading the last rejection's time from the log failed its test, since a snapshot of the list can replace that record. So if 0.5.0 has removed any entry, `unmarked_time` is 61 s later, and each relay is behind until it claims again.
- **Not built.** Comparing only the line's date with the peer's saved claim. 0.5.0 can have rejected a line that is dated later.
- **Open.** A relay that counts as behind still flags the days of its valid lines that are over 10 minutes late. 0.5.0 recorded no origin, so they look like copies. No fix was tried.
- **Tests.** `gateway.TestOldRelayThatFallsBehindAfterTheUpgradeFlagsNoDay`, `gateway.TestOldRelayThatLastClaimedBeforeARejectionIsBehindAtTheUpgrade`; marked: `gateway.TestValidSaleOfARelayThatIsCutOffAcrossTheUpgradeFlagsNoDay`
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
