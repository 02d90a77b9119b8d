# Peers' calls and messages on batched frames

**Problem.** In profiles of six nodes, gRPC took 1.9 ms of an idle page's 12.8 ms of CPU time and 4.3 ms during a storm's drain, and the scheduler another 1.45.
A unary call allocates 137 objects, opens a stream with HPACK headers and a deadline timer at each end, and passes through a writer goroutine in each direction.

## Options

CPU µs for one call of 600 bytes with a reply of 8,000, over TLS on loopback, with both ends in one process on 4 cores of a loaded machine. Each figure is the median of five alternating rounds, which differed by up to 30%.
The first column excludes the 75 µs that the pause itself cost.

| Option | One call a millisecond | One caller, no pause | 32 callers | Allocations | |
|---|---|---|---|---|---|
| gRPC unary, as before | 300 | 216 | 62 | 137 | |
| One gRPC stream with call ids | 254 | 167 | 40 | 27 | It still needs ids, cancellation and workers of our own, and a large reply blocks the stream. |
| yamux 0.1.2, a stream a call | 374 | 247 | 161 | 47 | A write for each frame, through a goroutine |
| drpc 0.0.34, a pool of connections | 219 | 160 | 75 | 16 | One call a connection, so nothing shares a write, and the pool passes the limit of 16 connections a certificate. Measured without cancellation. |
| Frames, always through a writer goroutine | 195 | 122 | 33 | 6 | |
| **Frames, written by the sender** | **180** | **114** | **30** | **4 to 6** | Chosen |

The gateways' frames have no call ids and at most 64 KiB, and their writes block, so only their idea was reused.
Most of what remains is the kernel's: two writes, four reads and the wake-ups of idle threads. So further gains need fewer round trips, not cheaper ones.

## Design

- **Whoever sends also writes, but never blocks.** TLS cannot resume a partial write, so it writes into a buffer, and one non-blocking system call sends that. A goroutine takes over only the remainder. Alone this gains 7 to 11%; I had expected a third.
  The core's messages do go through that goroutine; see below.
- **Frames that arrive during a write share the next one.** The core's messages wait for the end of its update, so a probe and a status to one peer are one write.
- **No deadline is on the wire.** No handler reads it, and the caller sends a cancel frame when its own context ends. A caller that is paused or cut off ends its calls by the keepalive.
- **A large body goes in chunks of 64 KiB,** each of which waits for a nearly empty queue. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing megabytes behind that. A window of credits would also bound the network's queue, but caps the throughput between sites.
- **Three connections remain.** On one, a call would wait whenever the core is slow to take a message, and a probe behind a transfer on a slow link. A probe round that also carries calls should be one call.
- **Idle workers are a stack,** so a call gets the warmest goroutine. Their number is fixed, so they need no timer.

## Effect on a page

`bench storm-hour` with six aggregators and the load generator on 4 cores of a loaded machine, without TLS for analysts, at commit 7c64ba93 and its parent. No answer was wrong or refused.

Without a storm, at 24,000 stores, 10 days and 80 pages a second, single runs differed by more than the gain. So both builds ran at the same time on the same cores.

| CPU ms a page | gRPC | Frames |
|---|---|---|
| All, in three runs | 16.3, 15.6, 16.2 | 15.2, 14.2, 15.0 |
| In the third one's profile: transport | 2.2 | 1.3 |
| Scheduler | 1.6 | 1.1 |
| Gathering and decoding; the peer's planning and encoding | 0.5; 0.4 | 0.5; 0.4 |

Through a storm with one node killed, at 2,400 stores and 190 pages a second, in alternating runs:

| | CPU ms a page | Page median, ms | Page p99, ms | Drain, s |
|---|---|---|---|---|
| gRPC | 12.1, 12.0, 12.0, 10.8 | 17, 21, 22, 16 | 86, 136, 97, 91 | 8.8, 9.6, 15.3, 6.2 |
| Frames, the core writes | 10.7, 10.7, 10.2, 10.3 | 15, 20, 19, 16 | 148, 265, 119, 85 | 6.6, 10.8, 7.8, 6.1 |
| **Frames, a goroutine writes for the core** | 10.4, 10.3 | 12, 14 | 51, 141 | 5.3, 5.6 |

The p99 was worse in three of four pairs while the core wrote. These runs cannot prove the cause, but the handover cost no measurable CPU time, and the core is each node's serial part. So it makes no system call. An idle machine should repeat this.

**What is left.** The gain is 7 to 12%, and I had expected about 20. Two thirds of the remaining write time are probes and their replies: a page confirms the catalog with five peers and passes two barriers, for one call.
Only a shared probe round removes those. Hedging's contexts and timer take 0.04 ms a page, and the stacks of the gathering goroutines as much, so both were left.

## What failed

- Running an update on the caller's goroutine whenever the core was idle, to save its wake-up: 19.2 and 16.7 ms a page, against 13.9 and 16.2 beside it.
- The fault checker's proxy negotiates ALPN and parses the traffic itself, which I missed. Its run failed until it had a parser for these frames.
- A global `sync.Pool` of reply channels hung the tests under `synctest`, whose channels belong to one bubble. Each connection now has its own.
- gRPC sets `TCP_USER_TIMEOUT` to its keepalive timeout without saying so in its options' names. Without it, a connection that has lived through a partition waits for TCP's backoff, so the frames set it too.
