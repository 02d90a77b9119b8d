# Revoked credentials worked again after a loss of all central disks (fixed if the bundles survive)

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** Aggregators that started empty on their installed bundles accepted a revoked token and a revoked gateway, until `cluster apply`.
- **Cause.** Only the data directory had the revocation. The revoked gateway never received it either.
- **Fix.** Each aggregator saves the revoked serials and token digests in its bundle, and refuses them under any catalog. A machine that is
  installed again from the output directory already had them, since each revision rewrites the aggregators' bundles there.
- **A fault of that fix,** which an independent tester (a model) found: a node that was down at the revocation had saved nothing. A node that has revocations beyond
  its catalog now sends them with each probe and status, until the peer shows their digest. Mixing them into the catalog's digest would have been simpler,
  but would cost a quorum for good under an output directory from an old backup.
- **Cost.** Two optional fields of a peer message, unused on a healthy chain. One fsync for each revision that revokes something. The bundle must be writable; otherwise the node logs a warning.
- **Still open.** Every data directory is lost, and no bundle has the revocation, as if all are copies from before it.
  The nodes' files and first messages then equal those of a chain's first start, in which the same token is valid. So no rule on the node can refuse one and accept the other.
- **Considered.**
  - Serving nothing until the operator confirms the catalog. It would cover the open case, but every new chain would need that step.
  - Saving the whole catalog in the bundle: an empty node would also get placements and removals, which changes the recovery procedures.
    I first rejected any copy there, as being on the same disk. It often is not, and an operator who moves damaged data aside keeps it.
  - Signed revisions from the gateways: they help only once another gateway has connected, which the existing refusal covers.
- **Test.** `cases.TestInstalledBundlesKeepRevocationsThroughTheLossOfAllDataDirectories`,
  `cases.TestNodeThatWasDownLearnsRevocationsAfterTheLossOfAllDataDirectories`. Expected to fail: `cases.TestRevocationsSurviveTheLossOfAllDisks`.
- **Later.** The marked test passes since gateways [hand the catalog back](catalog-distribution.md), but a revocation still lapses while no holder is reachable (`cases.TestRevocationLapsesWhileNoHolderIsReachable`).
