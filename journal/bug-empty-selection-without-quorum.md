# A node with an old catalog and no quorum answered an exact 0

An independent tester (a model) found it. A region had gained its first store in a revision that the node had missed.

- **Cause:** A query that selects no store read no shard, so no barrier confirmed the revision.
- **Fix:** Such a query needs the barrier of any one shard.
  The first fix looked only at whole batches. Another tester put such a query beside one with `allow_partial` whose stores were all unavailable, so the rule now applies to each query.
- **Cost:** One round of barriers for a query that selects nothing.
- **Test:** `TestEmptySelectionNeedsAQuorum`, `TestEmptySelectionBesideAPartialQueryNeedsAQuorum`
