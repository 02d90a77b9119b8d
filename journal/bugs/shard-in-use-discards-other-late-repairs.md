# A shard in use discards the late repairs of other shards (open)

- **Found** while fixing [a wider case](ack-in-another-shard-discards-a-late-repair.md).
- **Symptom.** After a restore, a late bundle has repairs of two shards, and a gateway has since written to one of them on its former replicas. Both repairs are discarded, so the other shard waits for its replaced node. No data is lost.
- **Cause.** The answer of a node with such a state is its whole placement. It cannot see which other shards are in use.
- **Considered, not built.** An answer for each shard, which the other holders would then check in turn. A current and a former replica of one shard could answer each other without end, so it needs an order between answers.
- **Workaround.** Start the replaced node, or remove it with `--lost`.
- **Test.** `register.TestShardInUseDiscardsOnlyItsOwnLateMove`, marked.
