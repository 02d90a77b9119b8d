# A full disk ends the relay (open)

- **Found by** an independent tester (a model).
- **Symptom.** The relay answered 507 and exited three times before it answered 503. Nothing was lost or doubled.
- **Cause.** A peer may already have the staged entries, so a commit of entries that meets a full disk must fail the outbox. Only a failed commit without entries makes it refuse new lines, and a restart forgets that.
- **Not done.** Reserving the space before a line is staged, which changes the path of every confirmation.
- **Test.** `outbox.TestFullDiskRefusesALineWithoutFailingTheOutbox`, which is marked as a known bug.
