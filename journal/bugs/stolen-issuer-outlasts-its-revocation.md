# A stolen aggregator's issuer outlasts its revocation at the tills (a limit)

- **Found by** the project's own docs. A model then looked for a fix, by analysis; it built only the check of [open connections](open-connection-to-a-revoked-peer.md), which covers relays and standbys.
- **Symptom.** Until it is revoked, a stolen aggregator can sync as any store. Tills accept its certificates for their gateway's host for up to 3 years, revoked or not.

| Option | Why it was not built |
|---|---|
| Accept a store's certificate only with its origin key's signature of the public key | It would stop the forged syncs. But every certificate that 0.5.0 issued lacks one and must work for a year, and a thief can forge that kind. The stolen node is also a replica, which its peers believe, and has the operator token. |
| A revocation list or OCSP for tills | An offline store could not refresh it. A till that then fails closed stops the store, and one that fails open lets the thief, who is on that network, drop the request. |
| A shorter issuer | It must outlast the certificates that it signs, a year, and only an operator can renew it. Anything under 3 years makes operators renew more often than the documented 2. |
| Tills trust a root without issuers, as browsers do | A gateway could then not renew its certificate without the operator. |
| A command that replaces the root | A new feature, and each till must be given the new root by hand. |

**The two histories.** A till gets a valid chain for its gateway's host from issuer I. In one history I is intact, and in the other it was stolen and revoked. The till has only the root and its clock, so its input is the same.

**Remedy.** A relay on the till's machine, on a loopback address. It checks revocations for its own connections.

**Test.** `bundle.TestOnlyATillAcceptsACertificateOfARevokedIssuer` pins the limit.

**Second opinion.** A second developer (a model) tried to refute this, by reading, and built nothing.

- Tills could pin their store's own certificate, which the root has signed, in place of the root. But renewals and replacements change it, so each would need a visit to every till. Issuers exist to avoid that.
- The gateway could staple a proof of non-revocation. The thief's certificate simply does not demand one, and a till that always demands one stops an offline store.
- For the syncs, the aggregators could require the origin key's signature on each push. The thief is a replica until the revocation, and can give its peers any state without a push. Closing that needs states that the store signs and every replica verifies, which is another protocol.

The argument stands.
