# A rejection during a release could crash the gateway

A model found it, in one of 100 seeds of a random load. The gateway exited with a nil pointer. No saved sale was lost.

- **Cause:** A batch that rewrites the rejected list clears `ingestMutex` during its commit. A release whose unlocked step ended in that moment read the field without the lock.
- **Fix:** The step keeps the mutex in a local variable.
- **Cost:** None.
- **Test:** `gateway.TestStepMayEndWhileATillCommitsTheRejectedList`
