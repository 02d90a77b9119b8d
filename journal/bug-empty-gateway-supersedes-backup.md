# An empty gateway superseded the backup's history

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** `verify --backup` passed with three days missing, and the next backup deleted their only copy.
- **Cause.** Both compared only versions, and the new history had higher ones.
- **Fix.** Both treat a later first recorded day as lost data, and the backup keeps its state. The manual now restores all replicas together, and the gateway then adopts the history that starts earlier.
- **Cost.** A restore on running aggregators, one at a time, does not bring such a history back. `verify` then says so.
- **Tried and rejected.** A refusal in `replace-gateway`: a gateway also starts empty without that command.
- **Test.** `cases.TestBackupKeepsHistoryThatAnEmptyGatewaySuperseded`, `cases.TestGatewayWithANewHistoryAdoptsTheRestoredOne`
