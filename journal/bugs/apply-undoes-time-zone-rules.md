# An older time zone database undid another operator's rules

- **Found by** an independent tester (a model).
- **Symptom.** A second operator's rename also reverted new zone rules, with exit status 0.
- **Cause.** The overwrite check compared only what the chain file sets. The rules come from the command's time zone database.
- **Fix.** The three-way comparison includes a checksum of each zone's offsets.
- **Test.** `operator.TestStaleTimeZoneDatabaseUndoesNoRules`
