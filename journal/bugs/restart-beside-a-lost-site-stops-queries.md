# A restart beside a lost site stopped every query

An independent tester (a model) found it before the release. 0.5.0 answers in these cases, but may do so under an outdated catalog.

**Symptom.** Five aggregators in three sites lost a site of two, and one survivor was restarted. Every survivor then answered 503, although each shard had its quorum. So did four aggregators after the same steps, and five after two restarts beside one dead node.

**Cause.** A [confirmation](../decisions/catalog-confirmation.md) needs half of the members, each recovered, and the restarted ones could not recover without a dead one.

**Fix.** A node that stops cleanly [recovers from the witnesses of its stop](../decisions/witnessed-stop.md). That also lets five members edit again.

**Wrong guess.** The counts looked too strict. For each case, a history within the fault model gives the same messages and hides an acknowledged edit.

**Still open.** The same wait follows a crash, a restart of all survivors of an odd number from five, or two restarts beside a lost site of six members.

**Tests.** `cases.TestCatalogIsConfirmedAfterACleanStopBesideDeadMembers`, `simulation.TestMembersRecoverAfterCleanStopsBesideDeadMembers` and `simulation.TestNoProcessRecoversFromAStopThatAnEditHasFollowed`. `cases.TestCatalogIsConfirmedAfterACrashBesideDeadMembers` is marked as failing.
The simulation catches two planted bugs. It missed a third, an attestation to every later process, so `control.TestStopIsAttestedOnlyToTheNextProcess` covers that.
