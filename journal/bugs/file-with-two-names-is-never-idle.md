# A watched file with two names was never idle

**Found by** an independent tester (a model).

**Symptom.** With a link `current.csv`, the last receipt was never recorded, and the lane covered no later time.

**Cause.** Each poll applied both names in turn, which looked like two renames.

**Fix.** A file keeps its name for as long as that is listed. A dangling link is ignored.

**Tests.** `watch.TestFileWithTwoNamesBecomesIdle`.
