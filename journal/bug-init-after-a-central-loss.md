# An edit by `init` after a central loss reuses a revision, or hides a removed store

- **Found by** an independent tester (a model). On an older output directory, `init` reused revision 2, and a gateway of da09e67 reported one category as another. A store that `init` removed was missing from an exact answer.
- **Cause:** Only the aggregators know of a loss, and `init` also works while they are down.
- **No fix was built;** both were found late. Rejected by reading: a jump at the next `cluster apply` comes after a running gateway has synced, and a jump at every `init` without a running chain changes ordinary revisions. Coverage would have to read each node's `stores.json`, so nodes could answer differently.
- **Test:** `cases.TestInitAfterALossReusesNoRevision` and `cases.TestStoreThatInitRemovesAfterALossIsExpected`, expected to fail
- **Later.** [A redesign](stale-chain-files.md) replaced these rules, and the tests above lost their expected failures.
