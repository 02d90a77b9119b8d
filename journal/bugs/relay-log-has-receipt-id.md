# The relay logged the ids of rejected receipts

**Found by** an independent tester (a model).

**Symptom.** A row with an unreadable amount put its receipt id into the log.

**Cause.** The warning had an `id` field.

**Fix.** It has the file and the line.

**Tests.** `watch.TestLogHasNoReceiptID`.
