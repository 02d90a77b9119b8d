# A cancelled sale counts after the restore of an old backup (partly open)

- **Found by** an independent tester (a model), with random faults on real processes and a window of 4 days. Net sales were 3,280 cents high, in a partial answer.
- **Cause.** The backup has a sale that the lost disk later cancelled, so the adopted cells have neither it nor its void. The restored disk deletes the sale's raw data, and the replayed void then finds no original. The sale stays in the deleted sums, and becomes an excess once the rest of its day is replayed.
- **Rejected, by reading.** Withholding each excess of a partly deleted day would lose the sales that only the backup has. Keeping raw data until a replay would keep baskets past the window, without a bound.
- **Test.** `gateway.TestReplayOnAnOldBackupDoesNotCountADeletedCancelledSale`, expected to fail
- **Later.** The marked test passes under [the signed balance](signed-balance.md), but a replay after one more correction window is still open (`gateway.TestLateReplayOnAnOldBackupDoesNotCountADeletedCancelledSale`).
