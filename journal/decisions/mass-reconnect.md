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

## Measured

We expected that one machine could not run 60,000 stores, and planned 19. That was wrong. One run on an idle machine of 32 cores:

```sh
storesum bench storm-hour --stores 60000 --days 8 --baskets-per-store 300 --offline-stores 59500 --returns 0 \
  --aggregators 9 --cores 2 --check-every 2000
```

58,526 stores reconnected at once, and drained in 20.2 s (target 120). Their acks took 7.1 s at the median, and 12.5 s at p99. No replica was excluded, and 30,304 handshakes were shed.
No page was refused, but their p99 was 1.1 s. Versions never fell in 2,899 answers; the oracle saw only one of them, which was right.
