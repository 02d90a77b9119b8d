# A close overtook the last watched receipts

**Found by** an independent tester (a model).

**Symptom.** A till rotated its file, and closed the day 2 s later. The day mismatched, with 19,000 of 20,000 cents.

**Cause.** The relay waited only for the lines of its outbox.

**Fix.** A close waits for a later listing and for that day's pending receipts, and otherwise gets 503. It also ends the last receipts of an idle file, or an evening's close would wait for the night.

**Tests.** `watch.TestCloseWaitsForTheLastReceipts`.
