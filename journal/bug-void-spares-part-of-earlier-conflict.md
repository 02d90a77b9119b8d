# A void with lines spares a part of a conflict that precedes its id's owner (open)

A tester's random orders of arrival showed it, in 6 of 300 cases. An exchange is a conflict with a later-dated sale. Its void arrives before the resubmission, and the exchange's return stays in an exact answer.

- **Cause:** Not traced. The void is dated before the id's owner, so it is probably saved as a return of its own lines.
- **Not attempted:** There was no time.
- **Test:** `gateway.TestVoidWithLinesVoidsAnExchangeThatPrecedesTheOwnerOfItsID` is expected to fail.
