# A fast clock's backup fenced its replacement once the true time had passed it

The developers (models) had left this case of an earlier fix open. A replacement reaches empty aggregators, which are then restored from a backup whose gateway had a fast clock.
If the true time has passed that clock by then, the backup looks like the state of a successor, and the replacement is fenced until a restart.

A backup that ends with a `wrong_clock` gap now orders nothing, so the histories decide. The gateway lists that gap once it is two hours ahead of an aggregator's clock that it had agreed with.

Still open: a backup without that gap. A true successor that continued an earlier restore has the same epoch order, times and history, so no rule on today's summary tells them apart. A summary would need the aggregator's time of its ack.

Tests: `uplink.TestBackupWithAWrongClockGapDoesNotFenceTheReplacementLater`; for the open case, `uplink.TestBackupOfAnUnnoticedFastClockDoesNotFenceTheReplacementLater`.
