# Cheaper reconnects, and the secrecy of resumed sessions

## Problem

A reconnect with a backlog cost an aggregator about 390 µs for its resumed handshake, of 960 without the sums. The ticket held the store's certificates, and ML-KEM ran again.
A real gateway needed five round trips, two of them for hellos. A connection older than 7 days had no valid ticket. An idle store cost 35 to 48 µs a second, most of it the peer probe that each heartbeat started.

## Options

| Resumption | Revocation | Forward secrecy | Against a quantum computer |
|---|---|---|---|
| Encrypted tickets and ML-KEM (0.6.0) | Immediate | Yes | Yes |
| Ticket keys shared by the aggregators | A revoked aggregator can forge any store until the keys rotate | Yes | Yes |
| **A table on the server, and P-256** | Immediate | Yes | Inherited; see below |

[Earlier](ingest-cost.md) we rejected P-256 for all handshakes. This keeps ML-KEM in each full one.

## Each change

On a loaded machine, with the builds alternating. The last two rows are `bench storm-hour --preset large --days 8 --stores 2000 --aggregators 3 --rate 0 --slow-links`, and compare builds without and with all changes.

| Change | Measure | Before | After |
|---|---|---|---|
| The table alone | `BenchmarkHandshake`, the server's µs for a resumption | 253, 283, 273 | 260, 258, 262 |
| And P-256 | The same | | 145, 147, 152 |
| One hello | Median ack of a returning store on a link of 600 ms, in ms | 4,240, 4,351 | 3,716, 3,659, 3,791, 3,585, 3,643 |
| Shared probes | Cores of the three nodes before the storm, with the benchmark's own probes | 0.36, 0.58 | 0.30, 0.21, 0.28, 0.17, 0.26 |

We had expected more from the table alone. It is what makes the ticket short and cheap to look up before the key exchange is chosen, and what removes the ticket key.

## Secrecy

This argument is by a model, from the source of `crypto/tls` in Go 1.26.8. A second model has [read it](#second-reading). No cryptographer has.

**Claim.** Recorded traffic of a resumed connection stays secret unless the adversary has both a means to break P-256 and the secret of a session that the connection descends from, with no ML-KEM exchange between the two.

1. The keys of a resumed connection depend on two inputs. `checkForResumption` derives the early secret from the session's secret (the PSK), and `sendServerParameters` mixes in the result of the key exchange. Go resumes only with `pskModeDHE`, so neither input is ever missing. There is no early data over TCP.
2. `sendSessionTicket` derives the next PSK from the connection's resumption secret, which depends on both inputs and on the transcript. The PSK is never transmitted. The ticket is 16 random bytes, and `WrapSession` receives the state unencoded.
3. Every chain of PSKs starts at a full handshake with ML-KEM. On the server, `readClientCertificate` calls `VerifyConnection`, and then checks the client's signature, before `sendSessionTickets`. On the client, `VerifyConnection` runs on the server's certificate, before the client sends its own or takes a ticket. Both are `checkKeyExchange`. `ConnectionState.CurveID` is the group of this handshake, and is set before either call.
4. So, by induction, each PSK is unknown to an adversary who can break only P-256: it is an HKDF-SHA256 output of a secret that the adversary lacks. One who has stolen a PSK but cannot break P-256 reads no recorded traffic, by step 1.

**What is lost against 0.6.0.** An adversary who records the traffic, steals a PSK from the memory of either process, and later has a quantum computer reads the connections that descend from that PSK.
The chain ends at the next handshake with ML-KEM, a resumed one too, unless the adversary takes part in that one. Renewals and standby connections offer nothing else, and each replaces the gateway's ticket. So for the current and the standby replica, new connections are exposed for at most two days of being connected, and an exposed connection for as long as it lasts.
Earlier connections are exposed too while their PSKs are still in the table: up to four for each store. In 0.6.0 a stolen ticket key, even with a quantum computer, opened no recorded traffic.

**What is gained.** There is no ticket key, whose holder could forge the session of any store. A stolen PSK impersonates one store or one aggregator to the other, as it did before, until the certificate is revoked or expires.

**Downgrade.** The server reads the ticket from the raw hello, because Go selects the group before it looks at the ticket. That is only a hint. If it names a session that the hello does not resume, the handshake is a full one with P-256, and both ends refuse it. The hello is in the transcript, so nobody else can alter the offered groups unnoticed.

**Replay.** On resumption Go issues the next ticket before the client's `Finished`. A replayed hello thus adds a session whose PSK its sender cannot compute. It evicts the oldest ticket first, and so the replayed one before any later one. It can cost a gateway one full handshake.
A ticket is sent encrypted and presented in the clear, so an observer can link only the repeated uses of one ticket.

**Revocation and expiry.** A session carries its certificates. The aggregator checks that identity against its catalog at each hello and request, and the gateway in `VerifyConnection`, which Go calls on resumption too. Go rechecks the chain's expiry.
`TestRevocationAppliesToAResumedSession` and `TestResumedSessionKeepsEveryCheck` cover both ends.

### Second reading

A model that did not write the code compared the argument with the same source, and with `internal/bundle` and `internal/transport`. **The claim and its four steps hold.**
It confirmed the order of `VerifyConnection`, the client's signature and `sendSessionTickets`, that `CurveID` precedes both checks, and that a resumption needs `pskModeDHE` and a valid binder.
Peers have no session cache, so they get no ticket. The claim is about recorded traffic: certificates are not post-quantum, as in 0.6.0.

Three statements above are weaker than they read. None exposes traffic without a stolen PSK.

| Statement | Correction |
|---|---|
| Exposed for at most two days | That is the schedule, and nothing enforces it. Each resumption starts a new 7 days, so no check bounds the age of a chain's last ML-KEM exchange. A renewal is not repeated before the next one is due. If its handshake fails, `crypto/tls` deletes the ticket, which ends the chain too. If only its dial fails or its ticket is lost, the chain continues. To enforce the bound, keep the time of that exchange in the table, and let `canResume` refuse an old one. |
| Up to four PSKs for each store | That is what the table references. Go does not erase a removed one, so a memory dump can have more. |
| A replay evicts the replayed ticket first | That holds for replays in sequence. Four that pass `findSession` before any reaches `addSession` evict the gateway's current ticket too. If that falls between the two lookups of its next hello, that hello is refused. The cost is one failed attempt and one full handshake. |

A thief who uses a PSK can also renew it, as with a ticket of 0.6.0. The gateway's next full handshake now removes the thief's sessions, which 0.6.0 could not do.

On real processes, a gateway that had resumed with each of three aggregators was revoked while one of them was cut off. That one confirmed no catalog, and refused the gateway after its return. Nothing was acked.

## One hello

A gateway may send new cells only under privacy settings that a majority has confirmed, which took a second hello. The first now carries `needs_confirmed_catalog`, and the aggregator answers after probes that it sent after that hello had arrived.
If they take over the reply delay or fail, it answers without the mark, and the second hello follows as before. So a cut-off aggregator still tells the time, and old and new programs mix in both directions.
Sending two hellos at once saved the same round trip in a prototype (3.2 to 2.6 s on a link of 600 ms), but a hand-back discards what arrives during it.

## Shared probes

The confirmation after a hello response is needed only at the next one, and a later probe proves as much. So sessions join the one confirmation that has not started. It starts after 500 ms, or as soon as a session needs its result.

## Not done

Tickets do not survive a restart of either process. Saving them would put PSKs on disks and in backups.
