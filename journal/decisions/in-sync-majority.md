# A register of five or more needs a majority of its in-sync members

## Problem

Five aggregators with three replicas lose a site of two. The shards exclude its replicas, so a survivor can restart. The register let excluded members vote, so the restarted one could not rule out an edit by itself and the lost site. After a crash, which leaves no [witness](witnessed-stop.md), every query got 503. 0.5.0 answered.

## Options

| Option | Verdict |
|---|---|
| Excluded members do not vote, as among fewer than five | It covers every restart. But after a site's return, edits would wait for one survivor that had died meanwhile. |
| A quorum also needs a majority of the members that are not excluded | Chosen. One dead member blocks nothing. |
| The same with five replicas | Rejected. Any three of five must commit, in any order of failures, and their shards wait for three ready peers anyway. |
| Delete the witnesses, and accept the wait | It would end one case of [a false `--lost`](../bugs/forced-removal-bypasses-witnesses.md), which three members have too. Each restart beside a lost site would stop all queries. |

## The rule

The *in-sync* members are those that the record does not exclude. Each recovery rule rests on a set of which every quorum has a majority, and now applies to the in-sync members as it does to all:

- ready peers that are half of the set, or
- so many of the set that each quorum has more of them than can have lost their disks.

Witnesses, with the restarted node, must be a quorum under both majorities, so they still meet every other recovery.

A proposer of 0.5.0 counts any majority. So a node uses the in-sync set for a recovery only once every member has been seen upgraded. The members pass that on and save it, and a report of 0.5.0 withdraws it.

| Members | Excluded | May crash together, before | Now |
|---|---|---|---|
| 5 | 1 | 1 | 2, or all 4 |
| 5 | 2 | 0 | 1 |
| 6 | 2 | 1 | 2, or all 4 |
| 9 | 3 | 1 | 3 |

## Cost

If a site is excluded, and a second site fails before the first returns, edits wait for the second or for its removal with `--lost`. Writes to shards of three replicas already did.
A survivor's [clean restart](../bugs/clean-restart-beside-an-excluded-member.md) can then stop queries too, which this decision had overlooked.

## Tests

`simulation.TestRegisterHoldsWithAnInSyncMajority` has random faults. `TestNoProcessRecoversFromInSyncMembersThatMissedAnEdit` moves the partition between an exclusion, an edit and a restart on old disks, and catches both planted bugs.
No simulation runs the proposer of 0.5.0; `control.TestRecoveryReliesOnAnExclusionOnlyAmongUpgradedMembers` checks only the condition.
