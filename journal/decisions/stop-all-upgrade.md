# Aggregators refuse those of 0.6.0, and gateways of 0.5.0

**Problem.** This release replaces the read path and the transport between aggregators. A rolling upgrade would keep both of each, and every change would need tests of both mixes.
Gateways of 0.4.0 and 0.5.0 kept central code alive too: unsigned catalogs in an old format, and rules for their manifests.

| Refusal of a peer | Outcome |
|---|---|
| A higher `protocol_version` in each message | 0.6.0 accepts any version from 2 on, so it would still count the new node's statuses. |
| A catalog revision that 0.6.0 cannot read | It needs an edit first, and a quorum of both releases for that. |
| **An ALPN protocol that both ends must negotiate** | Chosen. No message passes in either direction, so a mix is an ordinary partition. |

The dialer also offers `h2`. An aggregator of 0.6.0 then shows its certificate, so the log and the status name a verified peer, and not an address that sent an alert.

| Evidence for a gateway of 0.5.0, which also has protocol version 2 | Outcome |
|---|---|
| `GatewayInfo.software` | It is `(devel)` or a pseudo-version in builds without a tag. |
| `log_mark`, or a summary's `history_id` | Neither precedes the claim, which already fences another gateway. |
| **`GatewayInfo.catalog_format`: 7 against 8** | Chosen. Both send it in the first hello of each connection that can make a request. Tested with the real binaries. |

**The outage.** Six aggregators with 24,000 stores and 10 days, all on 4 cores of a loaded machine and without gateways, in one run: 2.7 s from the signal to 0.6.0 until the first chain-wide answer of the new release, and 19 s until no sums were pending.
The upgrade test's six stores take 0.5 s. A longer history is unmeasured.

**Unsigned catalogs.** No node sends one any more, and `PUT /v1/admin/catalog` is gone. A chain that has one still runs, and its gateways sync if they have its revision. A node that has missed an edit waits for `cluster apply`, and says so.
The check of a hello without a header stays, because a gateway's stored catalog can be unsigned.

**Kept.**

- Commands and Go clients of 0.5.0 are not refused as such. Only Go's default `User-Agent` marks them, and users' programs send that too. Their edits are refused once they would drop a retirement.
- `members_upgraded` in the register. A disk of 0.5.0 can hold a vote for a proposer that did not keep the in-sync majority.
