# Two majority losses outranked the next restore

- **Found by** an independent tester (a model). No release had it.
- **Symptom.** After two majority losses, a restore and the loss of the gateway, a version fell from 4003000000006 to 3002000000001. The history was flagged.
- **Cause.** Each loss added 2,000 epochs that no catalog records, and a restore only 3,000.
- **Fix.** A restore's margin [includes nine losses](../decisions/nested-epoch-margins.md), which has the cost.
- **Test.** `cases.TestVersionRisesAtARestoreAfterMajorityLosses`.
