# A fast clock's backup fenced its replacement once the true time had passed it

The developers (models) had left this case of an earlier fix open. A replacement reaches empty aggregators, which are then restored from a backup whose gateway had a fast clock.
If the true time has passed that clock by then, the backup looks like the state of a successor, and the replacement is fenced until a restart.

A backup that ends with a `wrong_clock` gap now orders nothing, so the histories decide. The gateway lists that gap once it is two hours ahead of an aggregator's clock that it had agreed with.

A gateway that was fast from its start lists no such gap, and a true successor has the same epoch order, times and history. So each push now says whether it is ahead of its aggregator's clock, and such a backup orders nothing either.
Listing a gap instead was rejected: one slow aggregator would flag all its stores. If the aggregator had the same wrong clock, nothing shows it.

Tests: `uplink.TestBackupWithAWrongClockGapDoesNotFenceTheReplacementLater`, `uplink.TestBackupOfAnUnnoticedFastClockDoesNotFenceTheReplacementLater`.
