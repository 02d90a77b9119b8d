# Revoked credentials work again after a loss of all central disks (open)

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** Aggregators that start empty on their installed bundles accept a revoked token and a revoked gateway, until `cluster apply`.
- **Cause.** No running node has the revocation. The revoked gateway never received it either.
- **Fix.** None. A fresh bundle, `restore --catalog` and `cluster apply` each bring the revocations back.
- **Cost.** None.
- **Tried and rejected.** 
  - Serving nothing until the operator confirms the catalog: an empty node cannot tell this from a chain's first start, so every deployment would need that step.
  - A copy of the catalog in the bundle: it is on the same machine, and usually the same disk.
  - Signed revisions from the gateways: they help only once another gateway has connected, which the existing refusal covers.
- **Test.** `cases.TestRevocationsSurviveTheLossOfAllDisks`, expected to fail
