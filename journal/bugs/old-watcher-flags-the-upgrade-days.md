# A watcher of 0.5.0 made two days unverified without a fault

- **Found by** an independent tester (a model), on real processes. It is a regression of [the rule for repeated lines of 0.5.0](conflict-resolved-before-the-upgrade-counts-twice.md).
- **Symptom.** A pair's gateways were upgraded before its watching relay. A till paused for 20 minutes between two receipts. The day of the upgrade and the next were unverified, with the right sums.
- **Cause.** The watcher's claim omits its unfinished receipt, and the peer's covers that time. So the receipt's first delivery looked like a copy of the peer's line.
- **Fix.** [Only a relay that was behind when 0.5.0 stopped](old-relay-that-falls-behind-flags-the-upgrade-day.md) can repeat what its peer delivered to 0.5.0.
- **Cost.** A receipt that is unfinished across the gateway's upgrade, and over 10 minutes old, can still flag its day.
- **Test.** `gateway.TestReceiptThatAnOldWatcherFinishesAfterTheUpgradeFlagsNoDay`
