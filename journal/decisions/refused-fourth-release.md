# Aggregators of 0.4.0 are refused

**Problem.** A peer of 0.4.0 [pruned the wrong rows](../bugs/wrong-top-rows-beside-fourth-release.md). This replaces the rule for peers in [one protocol version](protocol-version.md).

| Option | Outcome |
|---|---|
| Send no `top` to such a peer | More code for an old release, and its own coordinator would still merge rows that a new peer has pruned. |
| Refuse only its sub-queries | Replication with it would need its accommodations and their tests, for a cluster that cannot answer. |
| **Refuse all of its messages** | Chosen. |

| Message | How 0.4.0 is recognized |
|---|---|
| Peer stream, transfer | It has no `protocol_version`. |
| Sub-query request | Its `Payload` has no `chain_revision`. |
| Sub-query response | It cannot be. So under an unsigned catalog, a node calls only a peer whose last message stated a version. 0.4.0 cannot run under a signed one. |

**Deleted.** The recognition of peers by their entries' digests, the single `forward` message and `accepts_forwards`, the checks of `pairing_version`,
repeated store sets in a response, responses without left-out stores, and a backup's reading of such an aggregator.

**Kept.** No register message goes to such a peer: without that rule it logged a false conflict of catalogs. Unsigned catalogs, which a chain on 0.5.0 can still have, and everything for gateways of 0.4.0, which cause no known bug.

**Cost.** An upgrade from 0.4.0 takes two rolling upgrades, or a stop of all aggregators. Under an unsigned catalog, a node that has just started calls a peer only after that peer's first message.

**Tests.** The rolling upgrades of `cases` now start from 0.5.0. `upgrade.TestFourthReleaseIsUpgradedThroughThePreviousOne` follows the new procedure.
Two tests of `query` that imitated 0.3.0 by removing `pairing_version` went with that check. `cases.TestComparisonIsTheSameBesideTheSecondRelease` and the bug's test cover the refusal with real binaries.
