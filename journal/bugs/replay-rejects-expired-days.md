# The documented replay made gaps of days whose hours had expired

An independent tester (a model) set `hourly_retention_days` below two correction windows, lost a disk, and followed the procedure. The replay of the expired days was rejected, and right days became permanent gaps.

The gateway refused every transaction of an adopted expired day, since it could not recognize a repeat. That rule predates the balance, which needs no such recognition.

Those transactions now enter the balance like those of any adopted day, and a replayed refund is linked to its sale there, as the adopted cells have it.

Test: `gateway.TestReplayProvesADayWhoseHoursHaveExpired`.
