# One protocol version, and only the previous release beside this one

**Problem.** Nodes of four earlier commits could run beside current ones. Each difference was detected by the absence of
another field, in about 290 lines. Five known issues were wrong answers that only such a mix could give: comparisons that
differed between nodes, bounds without caveats, a restore that an old gateway overwrote, a closed store that never finished,
and an old client's zero totals.

| Option | Outcome |
|---|---|
| A capability flag for each feature, as before | Each flag is a branch that must stay right under every later rule. `unverified` would have needed one more, since an older aggregator ignores an unknown caveat and calls its day exact. |
| Require equal versions | No rolling upgrade: every gateway of a chain would have to stop at once. |
| **One number; the newer node accepts the previous one** | Chosen. A newer sender always passes, because only it knows whether the two are compatible. |

Commit c5e1586 is version 1 but states no number. Its gateway is recognized by `member_digest`, and its aggregator by the digests in its entries.
I first used `accepts_forwards` for that; the test with real binaries showed that c96d0c9 already sends it.

- **A gateway requires an aggregator of its own version.** The order "aggregators first" was only advice before. The refusal comes with the welcome,
  and a request is pipelined behind the hello, so it protects against a wrong order of upgrades only from the gateway's first claim on. It does not
  protect a cluster whose aggregators are half upgraded.
- **Peers are recognized only in part.** Aggregators up to bba488e are refused in sub-queries, and on the peer stream once both nodes hold one version of some store.
  One of 2bed0dd sends the same messages as c5e1586. It is unsupported, and cannot be refused.
- **Kept.** Every reader of stored data. The single `forward` message is still read, since version 1 sends it until it has heard from its peer.
  The server still answers the gRPC form of `Sync.Connect`, which costs no code and which tests use.
- **Deleted.** The gateway's gRPC stream, the test of which comparisons depend on the pairing rules, tables without excluded sales, and the fallbacks in `fleet` and the dashboard.

**Tests.** `wire.TestSenderVersionIsStatedOrRecognized`, `cases.TestGatewayWithoutAMemberDigestIsRefused`, `cases.TestGatewayWaitsForTheUpgradeOfItsAggregators`,
`cases.TestComparisonIsTheSameBesideTheSecondRelease`. Peers of version 1 are [now refused](refused-fourth-release.md).
