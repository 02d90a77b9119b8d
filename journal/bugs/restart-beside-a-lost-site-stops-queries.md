# A restart beside a lost site stopped every query

An independent tester (a model) found it before the release. 0.5.0 answers in these cases, but may do so under an outdated catalog.

**Symptom.** Five aggregators in three sites lost a site of two, and one survivor was restarted. Every survivor then answered 503, although each shard had its quorum. So did four aggregators after the same steps, and five after two restarts beside one dead node.

**Cause.** A [confirmation](../decisions/catalog-confirmation.md) needs half of the members, each recovered, and the restarted ones could not recover without a dead one.

**Fix.** A node that stops cleanly [recovers from the witnesses of its stop](../decisions/witnessed-stop.md). Of five or more, one that has crashed [recovers from the in-sync members](../decisions/in-sync-majority.md).

**Wrong guess.** The counts looked too strict. For each case, a history within the fault model gave the same messages and hid an acknowledged edit. The second fix rules out those histories instead.

**Still open.**

| Case | The history with the same messages | What a fix would cost |
|---|---|---|
| One of four crashes beside two dead | The other survivor was cut off, three acknowledged an edit, and the disk is old. | Two of four can commit no exclusion. They would need a second kind of quorum, which 0.5.0 lacks. Not tried. |
| Two of five crash beside two dead | They and the dead ones acknowledged an edit, and both disks are old. | Edits would need all three survivors until the others return. |
| A crash within 3 s of the others' failure | As with three replicas before an exclusion | |
| A crash beside two dead of five replicas | The same as the first | Any three of five must commit. The shards wait here in any case. |

**Tests.** `cases.TestCatalogIsConfirmedAfterACleanStopBesideDeadMembers`, `cases.TestCatalogIsConfirmedAfterACrashBesideDeadMembers` and `simulation.TestMembersRecoverAfterCrashesBesideExcludedMembers`. The second had five replicas while it was marked, where no query is answered in any release; it now has three, as the tester's chain had.
`cases.TestCatalogIsConfirmedAfterACrashBesideHalfOfTheMembers` is marked as failing.
The simulation of witnesses catches two planted bugs. It missed a third, an attestation to every later process, so `control.TestStopIsAttestedOnlyToTheNextProcess` covers that.
