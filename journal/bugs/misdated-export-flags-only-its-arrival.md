# A misdated nightly export left the day of its sales exact

**Found by** an independent tester (a model), by reading, and reproduced in a test.

**Symptom.** An export that arrived after midnight, with dates in the future or before the correction window, flagged those dates and the day of its arrival. The day before, whose sales it had, was claimed without them.

**Cause.** Only the gateway rejected the dates, and it does not know when a file was written.

**Fix.** The watcher makes gaps of the days on which such a receipt can have been written: since the last listing, and the day before for a file that is written at once.

**Cost.** An old journal that is copied into the directory also flags the day before. A wrong date within the correction window looks like a late export, and is not noticed.

**Tests.** `watch.TestMisdatedExportFlagsTheDayBeforeItsArrival`.
