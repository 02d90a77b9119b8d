# Resuming large transfers

## Problem

A delta was one gRPC message, and a reset lost all of it. Seven dense days (674 kB) over 256 kbit/s with a 600 ms round trip, reset every 15 s, had nothing acked after 240 s and 6.4 MB.
At 64 kbit/s without resets it was sent four times, because the timeout assumed 128 kbit/s. Restores, catalogs and repairs had the same fault.

## Options

| Option | Verdict |
|---|---|
| Send the backlog as several smaller deltas | A gateway keeps only each cell's newest value, so it cannot produce the intermediate versions. It would not help a restore or a repair. Not built. |
| Stage whole days in storage until the last arrives | A dense day is 96 kB, as much as 64 kbit/s carries in 15 s. It needs a WAL format and a new state in the protocol. Not built. |
| Fragments of the encoded message, below the protocol (chosen) | The core still sees whole deltas, so no invariant changes. Fragments are kept in memory only: a restart of the receiver starts again. |

## Results

`go test -v ./test/faults/links` runs real aggregators, sync clients, TLS and gRPC in simulated time. All links have a 600 ms round trip. The ratio is all bytes in both directions,
handshakes included, over the data. For a repair it leaves out the 5 to 8 kB/s of heartbeats and handshakes that the same link carries when idle.

| Link | Backlog, 672 kB | Restore, 672 kB | Repair, 993 kB | Catalog, 214 kB |
|---|---|---|---|---|
| 256 kbit/s, reset every 15 s | 27 s, 1.09 | 28 s, 1.04 | 50 s, 0.97 to 1.00 | |
| The same, down for 7 s after each reset | 35 s, 1.09 | 35 s, 1.04 | 72 s, 1.03 to 1.06 | |
| 64 kbit/s | 89 s, 1.04 | 89 s, 1.02 | | |
| 64 kbit/s, reset every 15 s | 114 s, 1.43 | 117 s, 1.11 | | 37 s, 1.11 |

The 1.43 counts bytes that the gateway wrote and the link still had queued. A link that carries one fragment per connection finishes too, but each 4 KiB then costs a handshake, and the ratio is above 1.5.

## What else had to change

- **The request is frozen.** A release during the upload changed the delta, and so its hash. The gateway now finishes the old delta first.
- **A release during a restore** made the source refuse the fetched days, and the next request fetched them all again. The client now keeps them, and asks only for what differs.
- **A lost ack** would have sent the upload twice. The gateway assumes that the push arrived; a replica that lacks it answers with the existing rewind.
- **Timeouts measure silence.** Each received byte restarts them, which also removed the 20-minute restore timeout.

## Failures on the way

- The first repair test passed at a ratio of 0.45, because it divided by the row encoding while peers send columns. The true ratio was 2.7 to 3.0: the core repeats a fetch after 1 s
  and asks the other peer, so both sent everything. A repeated fetch now stays with a peer whose transfer advances.
- Peers first had no window, on the guess that TCP is enough. The repair then filled the link's queue, probes arrived seconds late, and the peer counted as unresponsive every 3 s.
- The gateway first returned only to an aggregator that had reported progress. The independent fault checker reset each connection before that report, and no backlog finished.
  The gateway now also returns after a reset without a report, but not after a timeout or a refused connection.

## A receiver that pauses

An ack took 23.5 s on real processes. Three causes added up: the gateway returned to the silent holder three times; the first timeout allowed 16 KiB/s for a
whole window; and the timeouts were still doubled from the outage that caused the backlog.

| Change | Why it is safe |
|---|---|
| Return to a silent holder once for each 3 s that its fragments took | The waits cost no more than starting again. After one restart since the last ack the old rule applies, so a link with short spells of service still finishes. |
| Count at most 24 KiB as in transit, and keep the short timeout after a report | The aggregator reports at least that often. |
| Forget earlier timeouts at the first progress since the last ack | They can still grow afterward. |

They were measured only together, apart from not dialing the silent holder again at once, which gave 0.46 s.

| Time from the pause to the ack | Before | After |
|---|---|---|
| Real processes, loopback (1 run before, 5 after) | 23.5 s | 0.56 to 0.63 s |
| Simulated, 100 Mbit/s, 4 ms | 28.7 s | 0.70 s |
| The same, after 10 minutes of dropped packets | 131 s | 0.70 s |
| Simulated, 20 Mbit/s, 20 ms, after the same outage | 130 s | 1.84 s |

The ratios in the first table changed by at most 0.02. The short timeout is 50 round trips, so from about 25 ms the ack takes over 2 s.
