# Stall timeouts and send buffers

A client that read a 9.8 MB export at 40 kB/s was disconnected after 4 MB, although the limit is 64 KiB in 15 s, or 4.4 kB/s. Linux grows
the send buffer to 4 MiB and wakes the writer when a third is free, so the deadline of one write measured 1.4 MB of progress.

`TCP_NOTSENT_LOWAT` on every accepted HTTP connection limits the unsent bytes to 16 KiB, for the aggregator and the gateway alike.
A small `SO_SNDBUF` would also limit the bytes in flight, and so the throughput of a distant client.

| Rate, for 60 s on loopback | Result |
|---|---|
| 40 kB/s | Whole |
| 10 kB/s | Whole |
| 5 kB/s | Disconnected after 180,224 bytes |

The guess that this reaches the limit itself was wrong. The client's kernel reopens its window in steps of about its receive buffer, so at 5 kB/s
it sends nothing for over 15 s, exactly as a stalled one does. Credit for earlier progress would serve it, and would let a stalled client hold its memory
several times as long. That was not built.

The sync stream's deadline does not have the fault: it is 3 minutes, and every frame that arrives renews it.
