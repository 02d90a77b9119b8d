# A restore answers for a store whose readmission is lost (open)

- **Found by** a model that reread [an earlier fix](restore-takes-live-store-for-retired.md).
- **Symptom.** A store is retired, backed up, readmitted, and sends sales. All aggregators, their bundles and the output directory that readmitted it are lost. A restore from an older directory answers the backup's version, with no flag, until the gateway or another holder of that edit is reached.
- **The two histories.** In the other one, the store was never readmitted. The backup, the directory and the bundles have the same bytes, and no gateway is reachable in either.
- **Test.** `cases.TestRestoreAnswersNoOldVersionOfAReadmittedStore`, expected to fail.

| Rule against it | Why it fails |
|---|---|
| Refuse every retired store after a restore | A retired store has no gateway, so the refusal ends only with `clear-gaps`. Each ordinary restore would stop chain-wide queries, and leave every closed store's history inexact for good. 0.5.0 promises those totals unchanged. |
| Trust a retirement only beside an installed bundle that has survived | The same cost for every restore on new machines, which is what backups are for. A bundle from an old machine image would still pass. |
| Make a retirement final, so that a returning store gets a new code | The lost edit then adds a store, which the restored catalog omits with no flag. Only refusing every answer after every restore covers edits that no holder has. |

A backup after the readmission, or any surviving copy of the later catalog, ends the case. One that the command could not publish is [covered](second-revocation-keeps-the-first-retirement.md).

## The attempt

`isRetired` was limited to purged stores, which is the first rule above. The marked test passed. `cases.TestApplyRetiresAStoreThatAnEarlierReleaseRevoked`, whose store is never readmitted, then got no answer before its run was stopped after 100 s.
One history needs a refusal and the other an answer, from the same backup, catalog and messages. So the change was undone.
