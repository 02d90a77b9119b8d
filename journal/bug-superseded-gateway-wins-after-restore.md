# After a restore, a superseded gateway takes the store from a successor that imported history

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** The superseded gateway reconnected first, and the active one was fenced. The answer had 366,247 of 606,321 cents, with gaps.
- **Cause.** A gateway takes a restored state with an earlier first day for another history, and adopts it in place of being fenced. An import moves that day back within one history. This is a fault of the fix for a running gateway with a new history.
- **Fix.** See [the fenced gateway on an old disk](bug-restore-fences-forked-gateway.md).
- **Test.** `cases.TestSupersededGatewayIsFencedAfterARestoreOfImportedHistory`
