# A shard that was added beside a dead and a restarting node never became ready

- **Found by** an independent tester (a model).
- **Symptom.** Every chain-wide query got 503.
- **Cause.** The restarted node must recover the shard from every replica, and the shard has no exclusion.
- **Fix.** The command refuses a new shard with a silent replica unless a majority is ready. A restart between that check and the exclusion still [waits](bug-restart-waits-for-dead-replica.md).
- **Cost.** The operator reruns the command.
- **Tried and rejected.** Inheriting the exclusion of another shard: a node of the previous release would not be bound by it.
- **Test.** `operator.TestNewShardIsRefusedWhileItCouldNotRecover`
