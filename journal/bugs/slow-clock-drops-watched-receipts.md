# A relay that started under a slow clock dropped its unread receipts

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** A till wrote 30 sales while the relay was down, and the relay's machine booted 5 days slow. Their day was exact with 30,000 of 60,000 cents.

**Cause.** The first listing took its time from the unchecked wall clock. The reader rejected the receipts as future ones, dropped their stated days, and advanced. The periods of losses came from that time too.

**Fix.** Until a gateway has confirmed the lane's clock, listings have the last known time, and the periods that they end are extended to the first confirmed one, also across a restart.
The reader no longer rejects a receipt as a future one. A gateway that shares the wrong clock keeps it, and flags its stated day.

**Failed attempt.** A clock that resumes at the time of its shutdown shows the downtime only once it is checked. Judging the directory's change at that later listing flagged each boot with a new journal, since its name was no longer new. The names are now remembered until then.

**Cost.** The first read is a listing later. This fix first read no file meanwhile, which [lost sales](unchecked-clock-stops-the-watcher.md).

**Tests.** `watch.TestStartUnderAWrongClockLosesNoReceipt`, the others of `clock_test.go`, and the step "wrong clock" of the random histories.
