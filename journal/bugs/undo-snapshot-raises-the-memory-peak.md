# The undo snapshot raised the memory peak of a store without shopper ids

- **Found by** a rerun of the case of [anonymous baskets](anonymous-baskets-exhaust-memory.md), by a model. It once peaked at 393 MiB, against a limit of 384, and 289 before.
- **Wrong guess.** That the [undo log](../decisions/refolding-unsent-releases.md) grows without a bound. This store releases no cell, so it has none. A simulated store of 3,000 baskets a day had 7.6 KB of it after 7 days offline, and 8.9 KB after 57. It holds only the earlier values of days that late transactions can still change, and a key for each new day.
- **Cause.** The first run after a send encodes the fold snapshot, and kept it in memory until the run showed whether a cell had changed. Here none ever does, so each run did, with all pending baskets. The collector's bulk setting triples what is live.
- **Fix.** A snapshot of over 1 MiB is written before the run, and removed if no cell changes.
- **Cost.** Such a store writes its snapshot once more at each run. That was not timed.
- **Test.** `gateway.TestLargeUndoSnapshotIsOnDiskDuringItsRun`.

The peak of 393 MiB did not recur. These runs shared three cores:

| Build | Peaks, in MiB |
|---|---|
| Before | 311, 316, 317, 319, 320, 321, 330, 332, 336 |
| No snapshot, as a control | 274, 290, 294 |
| A snapshot buffer that is allocated once | 302, 302, 324 |
| Each snapshot written before its run | 281, 287, 289, 299 |
