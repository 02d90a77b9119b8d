# A standby with an old saved time accepted sales that were too old

- **Found by** an independent tester (a model), before the release.
- **Symptom.** Twelve misdated sales were rejected and entered again. A standby that had last been active six days earlier took over offline, and accepted them from the replay: 944,000 cents for 932,000, exact.
- **Cause.** The [fix for clock jumps](clock-jump-rejects-relayed-sales.md) limited a confirmation by the earliest of the gateway's clocks. After a long downtime the trusted time stays at the saved one until an aggregator agrees with the wall clock, so each window ended six days early.
- **Fix.** Until that agreement, the limit includes the wall clock's lead at the start, and is no earlier than an aggregator's time. A jump inside the running process still limits a confirmation.
- **Considered and rejected.** Using the latest clock while no aggregator has answered: an offline jump would again reject current sales. It also misses a standby whose slow clock an aggregator disputes.
- **Second fix.** An offline standby whose wall clock was slow too still ended the window early. Now only the latest clock of a checked gateway limits the window's end. The rejected option was safe after all: an outbox extends each window by its own clock's jump, so the limit by the earliest clock protected nothing. The test of the jump had used a confirmation without that extension. The day of the confirmation is a gap too, since the standby's own day may be wrong.
- **Tests.** `gateway.TestStaleSavedTimeWidensNoCorrectionWindow`, and `gateway.TestSlowOfflineClockWidensNoCorrectionWindow`.
