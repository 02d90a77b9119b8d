# A POSLog date with an offset rejected every transaction

**Found by** an independent tester (a model).

**Symptom.** `2025-02-03+01:00` and `2025-02-03Z`, which XML Schema allows, were "not a date".

**Cause.** The date was cut at the offset's colon.

**Fix.** A trailing offset is removed first.

**Tests.** `importer.TestPOSLogDateMayEndInAnOffset`.
