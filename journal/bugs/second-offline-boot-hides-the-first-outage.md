# A second offline boot hid the end of the first outage

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A machine without a battery-backed clock booted twice while offline. The last day of its first outage was exact.
- **Cause.** The clock's correction is the sum of both outages, and only the running process's restart was extended by it.
- **Fix.** The checkpoint keeps each restart that looked short until a second clock has agreed. Each is extended by the whole length of the current restart.
- **Cost.** With a right clock, a short offline restart that a long one follows marks days that had no downtime.
- **Wrong guess.** The marked test read the central state without syncing, so it would have failed after any fix.
- **Test.** `gateway.TestCorrectionOfTheBootTimeExtendsEachOfflineRestart`
