# A standby with an old saved time accepted sales that were too old

- **Found by** an independent tester (a model), before the release.
- **Symptom.** Twelve misdated sales were rejected and entered again. A standby that had last been active six days earlier took over offline, and accepted them from the replay: 944,000 cents for 932,000, exact.
- **Cause.** The [fix for clock jumps](clock-jump-rejects-relayed-sales.md) limited a confirmation by the earliest of the gateway's clocks. After a long downtime the trusted time stays at the saved one until an aggregator agrees with the wall clock, so each window ended six days early.
- **Fix.** Until that agreement, the limit includes the wall clock's lead at the start, and is no earlier than an aggregator's time. A jump inside the running process still limits a confirmation.
- **Considered and rejected.** Using the latest clock while no aggregator has answered: an offline jump would again reject current sales. It also misses a standby whose slow clock an aggregator disputes.
- **Open.** An offline standby whose wall clock is slow too has no clock that shows the real time, and still ends the window early.
- **Tests.** `gateway.TestStaleSavedTimeWidensNoCorrectionWindow`, and `gateway.TestSlowOfflineClockWidensNoCorrectionWindow`, which is marked as a known bug.
