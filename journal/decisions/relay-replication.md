# Two copies of a sale, with two machines and no quorum

## Problem

A gateway's disk was the only copy of what it had confirmed. Unmodified tills keep no journal that can be replayed. With two machines, either must confirm sales alone, so there is no majority.

## Options

| Option | Result |
|---|---|
| One relay on a second machine, with the gateway's log as the other copy | Not built. The gateway keeps only hashes of shopper ids, so it cannot refill a wiped relay, and tills have one address. |
| Each relay mirrors the other's log, and reads it back after a wipe | Not built. It needs an endpoint that returns baskets, and a rolled-back log that has reused positions needs a merge anyway. |
| **One outbox each, replicated as a grow-only set** | Built. A version vector, with one writer for each process start, says what to push. Wipes, rollbacks and damage are all a smaller vector. The gateway gets each sale twice, which doubles a replay. |

## Proving that a lost disk had no only copy

A dead machine and a partitioned one that still sells look alike. A relay therefore confirms nothing alone within a lease of its start or of its peer's last probe. A peer that has seen a grant
or a refused connection in every lease has a proof. A machine without power refuses nothing, so the most common real failure has no proof: its days need control totals, or `--trust-peer-silence`.
That flag is off because it turns a partition followed by a disk loss into a loss without a flag. A third witness would end the doubt, but the aggregators are out of reach while the store is offline.

## What failed

Runs of `bench store-failover`, seed 1, with all processes on 3 cores of a busy machine. None lost or doubled a transaction.

| Version | Faults | False loss flags | Inexact days | Longest till wait |
|---|---|---|---|---|
| The proof is evaluated when the copy back ends. Lease 800 ms, tills time out after 1 s. | 18 | 1 | 2 of 2 | 1,215 ms |
| The proof is evaluated for the peer's start, and saved at the first contact. | 120 | 0 | 0 of 7 | 2,837 ms |
| Lease 600 ms, tills time out after 400 ms | 200 | 3 | 12 of 12 | 1,236 ms |
| The uptime counts from before the log is read. | 200 | 0 | 12 of 12 | 1,059 ms |

- A till with a timeout of 1 s waits over 2 s whenever two faults follow each other, whatever the relays do. The lease and the timeout changed together, so their shares are not measured.
- The three flags came from counting the uptime from after the log was read, which took a second by then.
- The last run had two other causes. Its simulated dates passed the aggregators' clock, so the store counted as `behind`. And the first failover came while the day of the installation was open: no outbox
  covers that day, and it joined a group of late postings, which kept two more days flagged. The benchmark now uses past dates, and installs the store a day earlier. The gateway still has the second behaviour.
- One flagged span kept every earlier day unverified after the next takeover, since a lost refund could belong to any of them.
- The first design raised the claim's `since` after a loss. That would also have made every earlier day `missing_lane`, so claims now list exceptions.
- The random histories of `replicator_test.go` found a rollback that went unnoticed because the peer had lost its last observation in a power loss. The observation now includes the entries that the peer holds.
- Deleting a segment to make room could fail, because the deletion's own state record took that room.

## The recovery timeout

The seeds 7101 and 7102 once aborted near fault 175, when the wait for two copies passed 60 s. Three runs and a fault checker shared five cores, and we blamed that load without evidence.
A rerun under load showed the cause: the wait grew with the outbox, from 7 s a fault at 50 MB to 29 s near the end. A wiped relay got all of it as JSON, 512 KiB for each round trip and fsync.

| Push | `BenchmarkRefill`, 180 MB, on five busy cores | Slowest fault of seed 7101, under load |
|---|---|---|
| JSON, 512 KiB | 6.0, 5.5, 4.3 s | 29 s |
| Binary entries, 4 MiB | 1.7, 1.6 s | 16 s, with a wait of 11 s |

The two changes were not measured apart; JSON decoding was 29% of the first profile. The two loads were not equal. On an idle machine the longest wait is now 1.4 s. It still grows with the outbox.
New sales cannot overtake the backlog, since a vector needs each writer's entries in order. They now get an [early copy](../bugs/refill-delays-second-copy.md).

That rerun also ended with a correction that awaited the next day's shoppers, and the audit counted it as lost. The tills now trade for one more day.

## Latency

The local fsync, the peer's and the gateway's run at once: an entry is readable as soon as it is staged. A crash can then leave a receiver ahead, which is handled as a rollback. The serial order was not measured here.

| Run | Direct p50, p99 | Relay p50, p99 |
|---|---|---|
| 1,000 requests | 1.46, 4.77 ms | 2.37, 7.10 ms |
| 3,000 requests, on a busier disk | 1.45, 12.82 ms | 3.20, 20.20 ms |

A sale with one copy gets 200 with `"copies": 1`, not 202: the released Go client takes 202 for an error, and would resend forever.

## Runs that the manual of 0.6.0 listed

`storesum bench store-failover --json`. At commit `5755679b`, three runs at once, each on 10 cores of an otherwise idle machine:

| `--seed` | 7101 | 7102 | 7103 |
|---|---|---|---|
| Confirmed transactions, in 200 faults | 177,661 | 197,382 | 179,775 |
| Lost, doubled, inexact days, wrong answers | 0 | 0 | 0 |
| Longest till wait, ms | 771 | 821 | 811 |
| p99 through a relay, and direct, ms | 3.84, 2.35 | 3.91, 2.58 | 3.81, 2.27 |
| Longest wait for two copies, ms | 849 | 1,359 | 1,260 |
| Confirmed with one copy, and of those between faults | 80%, 21% | 76%, 12% | 81%, 28% |
| Days with late postings, and their baskets | 9 of 11, 6,968 | 9 of 12, 16,612 | 9 of 11, 5,674 |
