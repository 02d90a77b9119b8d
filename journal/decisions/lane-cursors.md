# Lane cursors as evidence

The signed balance is exact once the log is whole, but only control totals could show that, after a manual replay. Silence was the only sign of a missing till.
Now each outbox numbers its lines and claims a span of time, and the gateway saves both with the batch. [The manual](../../docs/integrators/lanes.md) has the rules.

## Options

| Question | Choice | Rejected |
|---|---|---|
| A rolled-back outbox reuses numbers. | One cursor for each lane, moved by compare-and-swap, and a new outbox id at each start | A cursor for each id with a running checksum: unbounded state, and the checksum is a second mechanism. |
| What survives an adoption? | The position, if the log has lost nothing. Never a claim. | Keeping claims: an old disk's sign-off would prove a day whose late return only the lost disk had. Always restarting: a replay for each adoption. |
| When is the day of a loss proven? | Once every lane has claimed up to the loss | At its end: the whole window would stay flagged until midnight. |
| Is an open day a gap? | Yes, for its released hours | Closed days only: a silent lane would leave today's hours looking complete. |
| When does coverage change? | At releases | At a lane's return: that version would time its one late sale. The cost is up to an hour of flags. |
| A till that posts without a lane | 409 | Accepting it: no outbox would replay it, and the lanes would still prove the day. |

None of the rejected options was built, apart from the mutations below.

## The histories

`TestRandomFailoversKeepEveryProperty` runs 31 days on the real engine and sync protocol, with a window of 4 days, three model outboxes and two machines. No election limits it, so both gateways often run.
Faults are power losses, empty disks, snapshots, log damage, pauses, offline periods, lost pushes and replies, cut replays, lane outages and lost outboxes. There is no operator.
An unflagged final day must have every transaction that a till confirmed, delivered or not.

```
go test ./test/recovery -run RandomFailovers -first-seed 1000 -failover-seed-count 1000
```

| Mutation | Failing seeds of 60 |
|---|---|
| No `missing_lane` gap | 6 |
| Evidence without a claim | 6 |
| Positions survive deletion and log damage | 28 |
| Claims survive an adoption | 0. The histories have no sign-off, so `TestSignOffOnAnOldDiskIsNoEvidence` was written for it. |

## What they found

The first 100 seeds had 27 violations. Sixteen were the test's error: its oracle lacked refunds that only the previous writer had received. One was a restore that the other gateway overtook, which is correct.
The other ten, and later ones, were flags that never ended:

| History | Rule now |
|---|---|
| A gateway returned after more than a window, continued from its cursor, and rejected the backlog as `too_old`. The guess that only a restart is a replay was wrong. | A lane's window ends at its last claim to this disk. |
| A stale disk brought its own gaps on days that its peer had long since covered. | An adoption drops them on *settled* days: covered, exact and too old to change. |
| A rejection was open at the takeover, so its adopted gap had no entry to resolve. | It becomes a loss gap, and the replay reproduces the entry. |
| A replay listed all its days as withheld until the next release, and a second takeover then flagged them beyond the outboxes' reach. | A settled day is not listed. |

Before the last rule, the seeds 1000 to 1999 (3.6 million transactions, 168,629 versions, 4,036 fencings, 3,912 lost outboxes) had no wrong amount and no privacy violation.
Ten kept an extra flag, and 460 one that the test allows: after a lost outbox, a chain of postings longer than the window, or days offline in mid-recovery.
With it, the seeds 2000 to 2499 had no wrong amount and no privacy violation either. Five kept an extra flag: 2076, 2144, 2350, 2422 and 2462.

## Cost

`BenchmarkTakeover` replays 98 days of a large store, 1.7 million transactions, into an empty in-memory disk in 8.3 s, without parsing. That is one run on 4 shared cores.

## Open

- Log damage on a day near the start of the replay can leave that day unverified (seeds 1322, 1482, 1920). The likely cause is that the partial log gives it a balance, and its refunds' originals are out of reach.
- In one run of 200 faults on real processes, the day before the store's first sale joined the group of two later days. No lane claimed it, so all three stayed flagged.
  The suspected cause is `queueUnbookedRefunds`, which guesses the earliest suspect day without cells as a day of payment.
- An import into a covered day loses its unverified mark at once, since the lanes are taken to be every source.
- The histories have no central loss, conflict or malformed line. Directed tests cover a central backup and a rejection.
