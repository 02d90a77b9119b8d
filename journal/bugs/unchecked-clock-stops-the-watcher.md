# A relay read no watched file while no gateway confirmed its clock

**Found by** an independent tester (a model), before the release of [the fix that caused it](slow-clock-drops-watched-receipts.md).

**Symptom.** A store restarted without its uplink after a power outage of 3 hours, with right clocks. Of three exports that overwrote each other, two were lost, on a flagged day. So they were at a relay that was upgraded before its gateway.

**Cause.** The watcher waited for a confirmed clock. An offline gateway confirms none after a long downtime, and one of 0.5.0 never does.

**Fix.** A receipt states its own time, so files are read under any clock. Only what depends on the present waits for the check:

| Use of the clock | While it is unchecked |
|---|---|
| The days of a loss, a cut file or an undated record | They wait as a saved loss, which holds back the claim, and then extend to the checked time. |
| Omitting receipts that precede the outbox and the window | They get no fingerprint, and their file is read again after the check. |
| Deleting old fingerprints | It waits. |
| The claim, and ending an idle file's last receipts | They follow the unchecked clock, as the lane does. |

**Not chosen.** Trusting two unconfirmed clocks that agree. One machine can run both with a reset clock, and a relay without a hardware clock would still read nothing.

**Failed attempt.** A wait of 2 s for the check after the first catalog, which keeps an ordinary start under a known time. A replacement of the journal in that wait made false gaps in 2 of 120 histories without faults. It is now 0.75 s, less than a listing.

**Costs.** A loss under an unchecked clock flags each day since the last check. A receipt dated in the future then flags only the days that the gateway gives it, and not the day before its file arrived.

**Tests.** `watch.TestNightlyExportsAreSavedUnderAnUncheckedClock`, `watch.TestUndatedRecordUnderAnUncheckedClockFlagsItsTrueDay`, and the step "restart offline" of the random histories. `watch.TestStartUnderAWrongClockLosesNoReceipt` had required that nothing is read.
