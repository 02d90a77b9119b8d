# A lane's cursor counted withheld baskets for a remote caller

- **Found by** an independent tester (a model).
- **Symptom.** Polling the handshake with the POS token showed `next_sequence` rise by 1, 0, 0, 1, 2, 0: exactly the withheld baskets.
- **Cause.** The gateway returned the cursor to any caller.
- **Fix.** A batch has a secret that is derived from the outbox's key. The gateway saves its hash, and returns the position only to a caller that repeats it. The time of the last claim is rounded up to an hour.
- **Cost.** A handshake takes two requests, since 0.5.0 refuses the parameter. The cursor of an outbox that sends no secret stays readable, so upgrade the tills.
- **Test.** `lane.TestCursorGoesOnlyToTheOutboxWithItsSecret`
