# The remedy of an unlinked refund counted its sale twice when it was repeated

**Found by** an independent tester (a model), before the release of [the remedy](../decisions/remedy-of-unlinked-refunds.md).

**Symptom.** 12 sales were sent under the ids that their returns name. A second send gave their day 42,000 of 30,000 cents, and the returns' day refunds of -12,000. Both were exact. A replay after a takeover doubled them too, and so did a send before the end of the refund's day.

**Causes.** A named sale was compared with other origins' sales only while its day was flagged. The scan for those missed the records of the current commit, in which a replay has them. Once saved, the sale linked returns that were already redirected.

**Fix.** The comparison depends only on the log, which keeps the refund as it arrived, and includes the buffered records. A return whose copy names another sale is no longer listed under its first original.
A replay of another lane can still bring the named sale first, and count it twice. So a lane that has sent one no longer proves its day, which a takeover then flags.

**Wrong guess.** That the flag was the only cause. The test of a replay still failed without it.

**Cost.** Two more lookups in the id index for each sale, once the store has had an import, a watcher or an upgrade. Not measured.

**Tests.** Those of `gateway/aliases_test.go`, and the early and repeated sends of `gateway.TestResentOriginalsEndTheFlagsOfUnlinkedRefunds`.
