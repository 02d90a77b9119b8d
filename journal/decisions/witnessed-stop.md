# A node that stops cleanly recovers from the witnesses of its stop

## Problem

With [confirmed catalogs](catalog-confirmation.md), queries wait for the recovery of restarted members, as edits always did. One restart beside a lost site of two, among four or five members, stopped every query.

## Counting cannot end it

Let a and b be dead, c restarted, and d and e running. The survivors see the same messages in this history: a, b and c acknowledge an edit while d and e are cut off, and c returns on a copy of its disk from before. That is one lost disk, so it is within the fault model.

| Members | Dead | Restarted | The edit's majority | Lost disks | Tolerated |
|---|---|---|---|---|---|
| 4 | 2 | 1 | dead and restarted | 1 | 1 |
| 5 | 2 | 1 | the same | 1 | 2 |
| 5 | 1 | 2 or more | the dead and two restarted | 2 | 2 |
| 6 | 2 | 2 | dead and restarted | 2 | 2 |

So the counts are already minimal, and a safe rule needs more information.

## Options

| Option | Verdict |
|---|---|
| A committed exclusion counts at every size | Unsafe. Of five or more, excluded members vote, also under 0.5.0. Two of four cannot commit one. [A later rule](in-sync-majority.md) restricts the quorums first. |
| A running in-sync peer of a shard vouches | Unsafe. An edit needs no shard's in-sync set. |
| Assume that two replicas of one shard never both lose their disks | Rejected. It weakens the register's fault model, and the lost edit can be the move that separates them. |
| A marker of a clean stop on the disk | Unsafe. A copy of the disk has it too, and a later process may have voted. |
| A marker of a clean stop in the memory of peers | Chosen. |

## The rule

A ready voter that stops sends a final report, and names the responsive voters as its *witnesses*. It casts no later vote.
A witness attests the stop only to the next incarnation that it sees, only under the record of that report, and only while it holds that report's vote. The report must echo its nonce, so a delayed one does not count.

The new process is ready under that record once it holds the votes of ready witnesses that attest the same stop, and that

1. are a majority of those named, and
2. with itself are a majority of the members, or half of fewer than five.

## The argument

The stopped process was ready, so its final vote includes all earlier ones, and the witnesses pass that on. It remains to show that no process in between has voted. Such a process had to become ready first, and each way shows it to a witness, which then attests nothing:

- From every voter, or all but one of six or more: these include a witness.
- From ready peers that are half of the members: by 2, fewer peers than that are no witnesses.
- From the witnesses of the same stop: by 1, the two sets intersect.
- From the witnesses of an earlier stop: the stopped process became ready since, so by induction too few still attest that.

If the joined vote has no proposal, half of the members had accepted none at the start, so the record had no successor. That is the existing condition for a recovered catalog.
The rule uses no clock and reads nothing from the disk. A node of 0.5.0 attests nothing, and recovers only in the first two ways, with at least as many peers.

## Wrong guess

My first rule lacked condition 1. Of five members, one process then recovers from a and b and commits an edit, and the next recovers from d and e.

## Not covered

- A [forced record](../bugs/forced-removal-bypasses-witnesses.md) refutes the argument, which holds only for records that a vote chose.
- A crash or a power failure sends no final report, and a restart of all members leaves no witness.
- Of six or more members, an even number gains nothing: condition 2 is then a ready half.
- The report can be lost, and a stop within 1 s of the others' failure still names them. The node then waits as after a crash.
