# Enrolment and renewal: where the signing key lives

**Problem.** The operator's machine made every store's key, and a person copied it to the store, at installation and at each renewal. All 2,400
certificates of one `init` would have expired on one day, and their 1,855 days exceed the 825 that Apple devices accept. Stores reach only port 7400,
and the operator's machine is usually off.

## The signing key

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| The root key on the aggregators | Least code, and `ca.pem` stays. But one stolen aggregator can then sign aggregators, and only a new chain ends that. |
| The operator signs queued requests | No online key, and one writer makes a token one-time for free. But an installer at night waits for a person, and renewal is not automatic. |
| Each gateway is the authority for its own tills | Renews even offline. But replacing a gateway then means visiting each till. |
| One issuer that all aggregators share | Removing one aggregator means a new issuer on all of them. |
| One issuer for each aggregator, limited to stores and by name constraints | Chosen. It is listed under its aggregator, so the existing revocation covers it. |

**Revocation.** The operator never sees a renewed certificate. So each inherits, in its subject, the serial of the root-signed certificate that it descends from: its origin.
`revoked_serials` and the catalog format did not change. A first version revoked only the origins in `issued.json`. With an output directory from a backup, an
unknown origin would then have renewed for ever, so `revoke` also takes the serial that the aggregators last saw.

**Revoking an issuer** invalidates a third of the stores, some of them offline, and their certificates look like a thief's. A grace period lets the thief renew too.
Pinning each store's key needs replicated state that survives the loss of all central disks. Instead a renewal needs the origin's key as well as an unexpired certificate. A thief
of an aggregator lacks the first, and the finder of a used token the second.

**Old chains.** The first release's root has path length 0. Signing it again under the same key keeps every certificate valid. The first plan did that silently in
`cluster apply`. That was wrong: a replaced gateway would have received the new root, and broken its tills at its first renewal, 15 months later (curl: "path length constraint exceeded").
So it is an explicit command, and a gateway renews only once its own `ca.pem` is the new one.

## One use without consensus

| Option | Verdict |
|---|---|
| Token hashes in the catalog | Short tokens, but each invitation is a revision for 2,400 gateways, and only the operator can write "used". |
| One named aggregator decides | No quorum, but its outage blocks the token, and its empty disk frees it. |
| A write-once register on each aggregator | Chosen. A key wins with a majority and no objection. Consensus is needed only to guarantee that some key wins, and a new token is cheap. |

The token is itself a client certificate with its key, so the sync port still refuses everyone in the handshake, and the transport did not change. The cost is a token of
1,400 characters. The gateway fsyncs its key first, so a lost reply wastes no token.

## Cost

On a shared 32-core machine under other load:

| Measurement | Result |
|---|---|
| Aggregator time for a full handshake, root-signed and then issuer-signed (`BenchmarkHandshake`, after one renewal; 3 alternating runs) | 611 to 613 µs; 705 to 730 µs |
| The same, resumed | 302 to 327 µs; 306 to 346 µs |
| `cluster invite --all`, 2,400 stores | 0.9 s |
| 2,400 `storesum enrol` processes, 4 at a time, 3 aggregators | 44 s, none failed |
| `init` for 2,400 stores, without and with an fsync for each bundle file | 1.6 to 3.0 s; 4.8 to 6.1 s |

Trusting the issuers directly as roots would save the 0.1 ms, but aggregators would have to exchange them. A reconnect normally resumes its session, so it was not built.
The chain was checked with Go, curl and `openssl verify -x509_strict`, and not on an Apple device.
