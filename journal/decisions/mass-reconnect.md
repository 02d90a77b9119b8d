# Mass reconnect

## Problem

A reconnect of 60,000 stores to 12 nodes, on 12 cores in all, had not drained after 3 minutes. It shed 1.17 million handshakes, reached the limit of descriptors, and excluded healthy replicas.
A gateway took a shed handshake for an outage: it dialled the next replica at once, and all of them again within 3 s. Peers waited in the same queue.

## Decision

| Part | Chosen | Rejected |
|---|---|---|
| The signal | A TLS alert after the hello, before any key exchange | A closed connection, which a proxy with a dead upstream gives too. Recovery from an outage would then take up to a minute. |
| The wait | Uniform from 0 to a limit that doubles from 2 to 60 s, before any replica is dialled | A longer backoff for every failure, for the same reason |
| The queue | 2,048 handshakes; the next is shed at once | Only the timeout of 1.5 s, which bounds no memory |
| Unfinished handshakes | 8,192; the oldest is closed | To stop accepting, which would also keep peers out |
| Peers | A queue and a permit of their own, selected by ALPN | A second port, which changes every firewall. No limit at all, since the hello is not authenticated. |

TLS discards a session ticket after an alert, so the gateway keeps it explicitly. Otherwise each shed gateway would return with a full handshake.

In the model of `TestOverloadBackoffDrainsAMassReconnect`, 60,000 gateways and 3,000 handshakes a second finish within 120 s, with under 240,000 shed. That is a model, and no measurement.

## The open question

Do 60,000 stores drain within 2 minutes, with no healthy node excluded? It has not been run since these changes. One machine cannot answer it: twelve aggregators of 4 cores need 48,
and the stores' side of the handshakes needs about 40 more.

Use 12 aggregator machines of 4 cores and 7 load machines of 8, with `ulimit -n 65536`. Prepare them as in [bench/README.md](../../bench/README.md#on-several-machines), with these flags, and run on each load machine N from 0 to 6:

```sh
data_flags="--stores 60000 --days 8 --baskets-per-store 300"
rate=$([ "$N" = 0 ] && echo 200 || echo 0)
storesum bench storm-hour drive $data_flags --init-dir init --offline-stores 59500 --returns 0 --rate "$rate" \
  --store-machines 6 --machine-number "$N" --storm-time "$storm_time" --json
```

It passes if machine 0 reports `drain_ms` under 120,000, and no `GET /v1/status`, polled each second, lists a replica under `excluded`. Also record `storesum_shed_total{work="handshake"}` and `storesum_replica_redirects_total`.
