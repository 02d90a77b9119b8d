# During an upgrade, one comparison mixed the rules of two releases

An independent tester (a model) found it. Each node paired its own shards' days by its own rules, under one sub-query version.

- **Cause:** Nothing in a sub-query named the rules.
- **Fix:** Both messages carry `pairing_version`, and a node of this release fails a comparison that depends on a difference. Refusing every comparison was rejected: half way through six aggregators, no node could have answered one. Commit c96d0c9 cannot be told from the previous release, so its other differences remain; the upgrade guide says so.
- **Cost:** Such comparisons can get 503 until the upgrade ends.
- **Still open:** Beside c96d0c9, an old and a new aggregator give different comparisons, even with three nodes and no sub-query. No change to the new node can alter the old one's answer, and a refusal only sends the client to the old one. `TestComparisonIsTheSameBesideTheSecondRelease` is expected to fail.
- **Test:** `TestComparisonDoesNotMixTheRulesOfTwoReleases`
- **Later.** The marked test passes: an aggregator of c96d0c9 is refused by its [protocol version](protocol-version.md).
