# The undated ids of a watcher of 0.5.0 count as a till's

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** After the relay's upgrade, its return of an unknown receipt flags a day that the same watcher has delivered.
- **Cause.** Only a dated series [gets an origin of its own](old-outbox-lines-counted-as-a-tills.md). One that no upgraded watcher has continued stays in doubt too, which the existing test requires, since it can be a till's.
- **Not fixed.** No change was tried. Many tills post plain numbers, so ending the flag would be a guess.
- **Test,** expected to fail. `gateway.TestUnknownOriginalFlagsNoUndatedIDsOfTheSameWatcher`.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
