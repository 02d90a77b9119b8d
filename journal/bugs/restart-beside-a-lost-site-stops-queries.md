# A restart beside a lost site stopped every query

An independent tester (a model) found it before the release. 0.5.0 answers in these cases, but may do so under an outdated catalog.

**Symptom.** Five aggregators in three sites lost a site of two, and one survivor was restarted. Every survivor then answered 503, although each shard had its quorum. So did four aggregators after the same steps, and five after two restarts beside one dead node.

**Cause.** A [confirmation](../decisions/catalog-confirmation.md) needs half of the members, each recovered, and the restarted ones could not recover without a dead one.

**Fix.** A node that stops cleanly [recovers from the witnesses of its stop](../decisions/witnessed-stop.md). Of five or more, one that has crashed [recovers from the in-sync members](../decisions/in-sync-majority.md).

**Wrong guess.** The counts looked too strict. For each case, a history within the fault model gave the same messages and hid an acknowledged edit. The second fix rules out those histories instead.

**Still open.**

| Case | The history with the same messages | What a fix would cost |
|---|---|---|
| One of four crashes beside two dead | The other survivor was cut off, three acknowledged an edit, and the disk is old. | Two of four can commit no exclusion. A pledge was built and rejected; see below. |
| Two of five crash beside two dead | They and the dead ones acknowledged an edit, and both disks are old. | Edits would need all three survivors until the others return. |
| A crash within 3 s of the others' failure | As with three replicas before an exclusion | |
| A crash beside two dead of five replicas | The same as the first | Any three of five must commit. The shards wait here in any case. |

**Tests.** `cases.TestCatalogIsConfirmedAfterACleanStopBesideDeadMembers`, `cases.TestCatalogIsConfirmedAfterACrashBesideDeadMembers` and `simulation.TestMembersRecoverAfterCrashesBesideExcludedMembers`. The second had five replicas while it was marked, where no query is answered in any release; it now has three, as the tester's chain had.
`cases.TestCatalogIsConfirmedAfterACrashBesideHalfOfTheMembers` is marked as failing.
The simulation of witnesses catches two planted bugs. It missed a third, an attestation to every later process, so `control.TestStopIsAttestedOnlyToTheNextProcess` covers that.

## A pledge among four members

A member that had heard only one other for 2 s named it as its [witness](../decisions/witnessed-stop.md) in every report, and abstained until that witness had seen the withdrawal. A crash was then as good as a clean stop. The marked test passed on real processes, and so did 2,000 new seeds of each of six profiles of the register.

It was rejected for two costs, which any fix has. If c may recover from d alone, then a, b and c must commit nothing without d.

- After a partition of two and two, the death of one node stops edits and repairs until it is removed with `--lost`. Today the other three continue.
- If d was only cut off, and c then boots from an image beside it, both confirm the old catalog. Today they answer 503. That widens [the bug of a false `--lost`](forced-removal-bypasses-witnesses.md) from images of a clean stop to all images.

`simulation.TestNoProcessRecoversFromOneRemovedMemberOfFourAfterACrash` checks both, and failed twice with the pledge.

## The waits of three replicas

An independent tester (a model) killed a survivor just after a repair's last revision, before its exclusion had ended. Queries continue, and writes wait for it. That is [the death of a survivor during an exclusion](../decisions/exclusion.md). To end the exclusion before the last revision would only move the interval into the joint quorum, where that death stops queries too. It was not built.
