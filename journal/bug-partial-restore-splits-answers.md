# Restoring some aggregators made all disagree about intact shards

- **Found by** an independent tester (a model).
- **Symptom.** Of five nodes, three answered exact and two `partial`, at one version.
- **Cause.** The restore edited the summaries of every shard of a node, with no new head.
- **Fix.** The promise reaches the other replicas, so all refuse alike. See [the restore of versions](bug-versions-fall-after-restore.md). An aggregator then ends the sessions of the store, since an idle gateway would learn of the promise only at its next release.
- **Cost.** An offline store of an intact shard is unavailable too: a restore cannot know that the shard's other replicas are intact.
- **Test.** `cases.TestConnectedGatewayEndsARestoreOfAnotherReplicaAtOnce`
