# Stall timeouts and send buffers

A client that read a 9.8 MB export at 40 kB/s was disconnected after 4 MB, although the limit is 64 KiB in 15 s, or 4.4 kB/s. Linux grows
the send buffer to 4 MiB and wakes the writer when a third is free, so the deadline of one write measured 1.4 MB of progress.

**Tried and removed.** `TCP_NOTSENT_LOWAT` on every accepted HTTP connection limits the unsent bytes to 16 KiB, for the aggregator and the gateway alike.
A small `SO_SNDBUF` would also limit the bytes in flight, and so the throughput of a distant client.

| Rate, for 60 s on loopback | Result |
|---|---|
| 40 kB/s | Whole |
| 10 kB/s | Whole |
| 5 kB/s | Disconnected after 180,224 bytes |

The guess that this reaches the limit itself was wrong. The client's kernel reopens its window in steps of about its receive buffer, so at 5 kB/s
it sends nothing for over 15 s, exactly as a stalled one does. Credit for earlier progress would serve it, and would let a stalled client hold its memory
several times as long. That was not built.

**Why it was removed.** The kernel used to take a reply of a few MB whole, which released the request's memory. With the limit, a client that does not read holds that memory for 15 s,
and three such clients can lock out every other large query. `TestStalledClientsHoldBoundedMemoryAndBlockNothingSmall` then accepted 3 requests instead of 9 in 13 of 40 runs on a
loaded machine, against none of 40 at c5e1586 and none of 16 without the limit.

**Chosen.** The large buffer stays. A write that reaches its deadline is tried once more without blocking, beneath TLS (`httpapi.Listen`). The kernel accepts data as soon as any space is free;
only the wake-up waits for a third. The reader at 40 kB/s gets its whole export, and a write that meets no deadline costs nothing more. A first test passed without the retry,
because its peer read before the write began.

The sync stream's deadline does not have the fault: it is 3 minutes, and every frame that arrives renews it.
