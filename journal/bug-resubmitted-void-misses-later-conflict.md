# A resubmitted void stays on the wrong conflict (open)

An independent tester (a model) found it. Three sales share an id. The third's void is resubmitted before that sale arrives, so it voids the second for good, in an exact answer.

- **Cause:** `checkSharedOriginalID` saves the void under the second's suffixed id. Only the voids of an id's first owner are reassigned.
- **Not attempted:** There was no time. The record would have to keep the id that was sent, so that `findVoid` can tell it from a void that names the suffix.
- **Test:** `gateway.TestResubmittedVoidMovesToALaterConflict` is expected to fail.
