# A cut export left its already claimed day exact

**Found by** an independent tester (a model).

**Symptom.** Yesterday's export arrived at 02:00, cut in its 31st line. At noon the day had 30,000 of 60,000 cents, and was exact.

**Cause.** The watcher could only limit later claims, and the gateway unites claims.

**Fix.** The watcher names the days that lack receipts as pending, which retracts them from the lane's claims ([rule](../decisions/watched-file-state.md)).

**Tests.** `watch.TestCutExportRetractsItsDay`.
