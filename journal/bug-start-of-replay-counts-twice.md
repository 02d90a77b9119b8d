# The start of a replay counted twice

- **Found by** an independent tester (a model). Release 2bed0dd has the bug.
- **Cause.** ed4fd87 took quarantined sales as [new late ones](bug-late-sales-absorbed-after-restore.md) if the control totals equalled the adopted sums plus theirs. The start of a replay can have the sums of the lost sales.
- **Fix.** 887b9dc reverts that rule. The checkpoint's `adopted_sales` is ignored.
- **Stored data.** Directories on which 2bed0dd had used the rule were upgraded on real processes. Sales that were new stayed counted once through more late sales, a rebuild and a replay. The rule's false gaps on later days ended with a replay of those days.
- **Open.** Sales that 2bed0dd wrongly took as new stay counted. After the rest of the replay the day had 90,000 cents for 75,000 and was a `control_total_mismatch` gap, also after a rebuild. Subtracting the difference would let incomplete control totals delete acked sales.
- **Test.** `gateway.TestStartOfAReplayThatEqualsTheLostSalesCountsOnce`, which gives 4,400 cents for 3,200 on 2bed0dd. `gateway.TestStartOfAReplayThatAnEarlierReleaseTookAsNewCountsOnce` is expected to fail.
- **Later.** The marked test passes since [the signed balance](signed-balance.md) replaced these rules.
