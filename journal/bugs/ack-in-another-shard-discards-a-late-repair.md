# An ack in one shard discarded the repair of another

- **Found by** an independent tester (a model), in the fix of [the late bundle](late-bundle-replaces-a-restored-placement.md). No release had it.
- **Symptom.** After a restore, only a spare's bundle had a repair, and the spare started 12 s after the others. The placement stayed on the dead node, and chain-wide queries got 503.
- **Cause.** A node answered with its own placement if it held any state from after the restore, also of a shard that the repair had not touched.
- **Fix.** Only a state of a shard whose replicas differ counts.
- **Later.** [The answer still replaced the whole placement](shard-in-use-discards-other-late-repairs.md).
- **Test.** `register.TestStateOfAnotherShardKeepsALateMove`.
