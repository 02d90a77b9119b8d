# Another till's new file is taken for a dated journal's successor

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** `front-20260113.jsonl` left the directory during a downtime, and `bakery-20260113.jsonl` was created after it. The day of the first till's next sale had no flag.
- **Cause.** If the [missing name](restart-forgets-a-moved-journal.md) had three digits in a row, `noteSuccessor` accepted any new file without comparing the names.
- **Fix.** The successor must be [of the same series](any-file-succeeded-a-numbered-journal.md). The test failed before that fix.
- **Test.** `watch.TestNewFileOfAnotherTillIsNoSuccessorOfADatedJournal`.
