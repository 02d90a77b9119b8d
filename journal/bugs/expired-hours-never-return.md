# Hours that a restore brought back never returned to the feed

**Found by** an independent tester (a model).

**Symptom.** After a low retention, a higher one and a restore, the API had three hours and the feed none.

**Cause.** The cursor's end of the expired days never fell, so that replicas that expire at different times would not resend days.

**Fix.** It falls to what the current retention allows, and a day is sent when its expiry changes in either direction.

**Tests.** `changes.TestHoursReturnWithARestoreUnderALongerRetention`.
