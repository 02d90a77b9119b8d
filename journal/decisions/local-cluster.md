# Running 1,000 real processes on one machine

**Problem.** The demo, the benchmarks and several test packages start nodes at the same time, restart them on the
same ports, and must leave nothing running.

**Ports.** Listening on port 0 and closing leaves a window in which another test, or any outgoing connection, takes the
port; a restart reopens that window. Lock files need cleanup after a crash, and extra loopback addresses are not
portable. I built only the chosen option: ports below the ephemeral range, each reserved by a UDP socket with the same
number, which the kernel frees on exit.

**Children.** Linux sends the parent-death signal when the starting *thread* ends, so each child has a goroutine locked
to its own thread, which also passes on the CPU affinity. A test kills the demo with SIGKILL and requires its aggregator to disappear.

**Demo.** 32 shared cores, one run each. All matched the oracle on three replicas.

| Command | Transactions | Time |
|---|---|---|
| `demo --exit` | 556,651 | 5.5 s; 26 s on 2 cores |
| `demo --exit --stores 200 --kill-aggregator` | 539,536 | 8.8 s |
| `demo --exit --stores 1000 --kill-aggregator` | 1,202,643 | 44 s |

**Fleet.** `storesum bench fleet`: 1,000 gateways, 600 offline, one aggregator killed. Other jobs were running (load
average 27 to 134 at the starts, partly from the previous run). Every run matched the oracle, and no query was refused.

| Baskets a day | Drain | Release to visible, p99: drain, before | Hour close to visible, p99: drain, before | Resident per gateway: median, max | Anonymous, median |
|---|---|---|---|---|---|
| 3,000 | 2.88 s | not measured | 314, 220 ms | 34.0, 39.6 MB | 10.0 MB |
| 3,000 | 2.95 s | 318, 265 ms | 547, 429 ms | 34.1, 39.6 MB | 10.1 MB |
| 3,000 | 2.96 s | 158, 149 ms | 275, 215 ms | 34.0, 38.7 MB | 10.0 MB |
| 16,700 | 2.89 s | 323, 221 ms | 650, 376 ms | 36.7, 47.5 MB | 12.6 MB |

- The first version timed only from the hour's close. That includes 400 gateways folding at once on shared cores, which
  no real chain does, so I added the time from the gateway's reply.
- The drain does not change with 5.6 times the baskets, which points to the gateways' reconnection backoff and not to
  merging. I did not measure the two apart.
- Live latency is already high before the drain, so much of it is likely contention on the machine. It missed the 250 ms target in two of three runs.
- Resident memory misses the 30 MB target. About 24 MB of it is file-backed pages of the executable, which also holds the central tier and the exports.
