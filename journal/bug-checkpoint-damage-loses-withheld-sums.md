# A damaged checkpoint lost sales that were withheld past the window

- **Found by** an independent tester (a model), on real processes. A store without shopper ids recorded for 40 days, and one bit of its checkpoint flipped. It later reported 1,610,000 of 2,060,000 cents, with gaps.
- **Cause.** At the end of the correction window, withheld sales become sums and their raw data is deleted. Only the checkpoint had those sums.
- **Fix.** The `released` file repeats the daily sums of deleted raw data, and the log position at which they end. A rebuild uses them as `--rebuild` uses those of a readable checkpoint.
- **Rejected.** Keeping the log would keep baskets past the window, without a bound.
- **Cost.** Each checkpoint writes those sums twice. After damage to the checkpoint, history of a deleted day is now refused, as it is before.
- **Test.** `gateway.TestDamagedCheckpointKeepsSalesThatAreWithheldPastTheWindow`
