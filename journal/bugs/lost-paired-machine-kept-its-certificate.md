# A replaced machine of a pair could still sync

- **Found by** an independent tester (a model).
- **Symptom.** After the manual's procedure, the lost machine wrote the store's totals.
- **Cause.** The procedure copied the survivor's bundle, and revoked nothing.
- **Fix.** It starts with `replace-gateway`, and enrols the survivor again. The relays' key stays, since it encrypts the survivor's outbox; a thief on the store's network can still push entries with it.
- **Test.** `operator.TestProcedureForALostPairedMachineRevokesIt`, which runs the command that the page has
