# Tills cannot reach a gateway whose certificate has expired (open)

- **Found by** an independent tester (a model).
- **Symptom.** A store was offline until its certificate expired, which takes at least 270 days. Each till that verifies TLS then failed its handshake. So did relays and standbys.
- **Cause.** Tills get the certificate that the gateway syncs with, and a gateway can sign none.
- **Fixed for relays and standbys.** They check revocations, so they now accept an expired certificate of their own store. A store whose tills write files, or post to a loopback address, keeps recording with two copies.
- **Why tills cannot be served.** Take two machines with the same disk, neither of which has reached an aggregator for T days. One is the store's gateway. The other was stolen T days ago, was revoked and replaced, and is back on the store's network.
  Both can send a till the same bytes. A till checks no revocation, and could fetch none in an offline store. It must accept the first, and refuse the second, to which it would send raw baskets.
  So expiry is all that ends a theft for a till, and any lifetime is the limit of both.
- **Considered.**

  | Option | Result |
  |---|---|
  | A second certificate for tills, of the 825 days that Apple devices accept | The marked test would pass, since it waits 731 days. The limit moves to about 700 days, and a stolen gateway is accepted for as long. |
  | A fallback certificate, or a signing key in the store, that lasts as long as the root | No store stops, and a stolen PC can pose as its replacement for 30 years. An aggregator's issuer could not sign one past its own 3 years. |
  | Plain HTTP after the expiry | Tills are configured for TLS, and baskets would cross the network in the clear. |

  The promise is 7 days offline, and `status --stores` warns of the certificate 60 days ahead. So the shorter lifetime stays.
- **Tests.** `bundle.TestOnlyItsOwnStoreAcceptsAnExpiredPeer`. `bundle.TestTillReachesAGatewayWhoseCertificateHasExpired` is expected to fail.

## Second opinion

A second developer (a model) tried to refute the two histories, by reading the renewal and TLS code. It built nothing. It looked for an input of the till that differs between them.

| Attempt | Result |
|---|---|
| A stapled proof that the certificate is not revoked | The offline gateway has no newer one than the stolen one. |
| A signature of the store's other machine, which the thief lacks | A store with one machine has none. With two, each could be the stolen one, so both must sign, and then the loss of either stops the store. |
| A fallback certificate that is served only after the expiry, and only if no revocation is known | The thief has the key, and need not run this program. |
| A fallback that lasts as long as the aggregator's issuer | It moves the limit of both histories to at most 3 years, and removes neither. |

The argument stands for tills that verify the gateway over the network. Relays, standbys and tills on a loopback address keep recording.
