# Old journals in a watched directory made gaps of imported days

**Found by** an independent tester (a model).

**Symptom.** A store imported 36 nightly files, and then watched their directory. Each day before the correction window became a gap.

**Cause.** The watcher sent them like new lines, and the gateway rejected them as `too_old`.

**Fix.** A new outbox claims no earlier time, so the watcher leaves out what the directory already had and no gateway would accept, and logs the file. Text that is written later is still sent, since its date may be wrong.

**Failed attempts.** Comparing the sum of the ids with that of the deleted day, as for an import, was not built. It would replace the entries of misdated lines, whose correction then could not end the gap.

**Tests.** `watch.TestJournalsFromBeforeTheWindowAreLeftToAnImport`.
