# A true `--lost` of one member ended all exclusions

- **Found by** an independent tester (a model), who was asked to refute [the argument about `--lost`](forced-removal-bypasses-witnesses.md). The [in-sync majority](../decisions/in-sync-majority.md) introduced it.
- **Symptom.** Of six members, a0 and a1 were excluded. a2 was destroyed, a3 and a4 were cut off, and a0 and a1 returned to a5. The operator removed a2 with `--lost`, and revoked a token. a5 then booted from an earlier image beside a3 and a4, and all three accepted the token.
- **Cause.** A forced value dropped the exclusions once any in-sync member was lost. a0, a1 and a5 were then a quorum without a3 and a4, which are half of the former in-sync members, and so recover a5.
- **Wrong guess.** That one lost in-sync member prevents every such recovery. That holds up to five members, the only sizes that had been examined.
- **Fix.** The exclusions end only if no majority of the new members can miss that many remaining in-sync members. Otherwise each quorum needs a majority of those, which meets each such half.
- **Cost.** In this history edits wait for a3 or a4, or for the removal of one with `--lost`, which the command refuses if a shard would lose its majority. The move of a2's shards already waited.
- **Left.** [As before](forced-edit-drops-exclusions.md), only a node that knows of the exclusions adds them. No randomized test has forced edits under this rule, and the tests have only six members.
- **Tests.** `register.TestForcedRemovalLetsNoQuorumMissHalfOfTheInSyncMembers` failed before the fix. `TestFurtherForcedRemovalEndsTheWaitForInSyncMembers` and `TestForcedRemovalOfHalfOfTheInSyncMembersEndsTheExclusions` check that `--lost` still ends the wait.
