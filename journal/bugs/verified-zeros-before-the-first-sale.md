# A verified holiday before the first sale stayed partial

**Found by** an independent tester (a model).

**Symptom.** The first row of a totals file had zeros. The import listed the day as verified, and queries as `before_recording`.

**Cause.** Only a transaction extended the recording.

**Fix.** Totals of zero extend it too, over the days that directly precede it.

**Tests.** `gateway.TestVerifiedZerosExtendTheRecording`.
