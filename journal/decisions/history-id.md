# A summary names its history

## Problem

A new gateway on empty replicas reuses epochs. [An old disk](../bugs/old-disk-replaces-a-new-gateways-history.md) or [a former replica](../bugs/former-replica-replaces-a-replayed-history.md) from before that loss can then have the higher head.
To a replica it looked like the first write of a restarted gateway: another writer, in a higher epoch, on one disk.

## Options

| Option | Verdict |
|---|---|
| Compare the starts of recording | Tried earlier. A replay makes them equal, and an offline import makes a true successor's earlier. |
| Exempt only the writers for which a member has voted | Not built. A later claim overwrites the vote, and a lagging replica has none, so an ordinary restart could look like a loss. |
| Let the replica that takes a push name the history | Not built. An empty replica that takes a whole state would name another one than its peers. |
| `Summary.history_id`, which each writer takes from the granted state | Chosen. It changes only if a quorum has granted an epoch over no state. |

## Rule (R9)

If a member has another id, and neither a ready member nor a majority has the state's, it is taken only under the promise of a [majority loss](majority-loss.md). Its holder does not become ready before that, and until then it [fences no gateway](../bugs/unready-old-disk-fences-a-new-gateway.md) of another history.
A member's head cannot move backward, so the old disk's state wins, and the gateway's next claim flags the difference.

A former replica is in no quorum, so its state can be refused instead. That needs two different ids that are not 0, a majority with a current state, a start of recording that is no later, and [cells for each of its days](../bugs/refused-former-copy-is-deleted.md). Otherwise the promise applies.

## Costs

- 10 bytes in each push and summary, and 9 in each entry of a status.
- Two ids also arise if a store's first write is never acked, or if a gateway of 0.5.0, which writes 0, follows a later one. If the only holders of the newer state then restart, the store waits for its gateway. That caused no promise in 1,000 seeds of `simulation.TestPromisesHoldUnderFaults`, which has no gateway of 0.5.0.
- A former replica keeps its shard for as long as a store that is not purged has another id there.

## Not covered

The new gateway and the returning aggregator must both run 0.6.0. The old disk's state may be from any release.

## Equal heads (0.7.0)

Two seeds of `runNewGatewaySeed` failed with an old disk that had the new gateway's epoch and version. They had different causes.

| Seed | Trace | Fix |
|---|---|---|
| 910182 | The unready old disk counted its peers as holders and announcers of its own state, since the heads were equal, and published it. It then fetched a later epoch and became ready. A barrier that had started earlier required only that head, and ended on the old cells. | `selectHolders` and `selectAnnouncers` omit an entry of another history. Within one epoch an id of 0 counts as a history too, since one writer has one id. |
| 900304 | R9 worked: all replicas promised a restore. But the simulated gateway stayed connected and idle, so nothing replaced the old disk's state. A server disconnects it. | The simulation now does that too. My first guess, that R9 had not fired, was wrong. |

A former replica's state is now refused whenever the members have cells for each of its days. The start of recording no longer counts: by itself it decided only for a store whose every day had been replayed, and cost an outage there.
A former state with a further day is still adopted under the promise, because it is the only copy of those sales.

Gateways and aggregators before 0.6.0 are refused, so a running writer always has an id. The id 0 remains in stored states, and so does the rule for it, `isForeignState`.
The rules for a catalog of an early format remain too (`quorumRecoveryFormat`, `hasRecoveredUnsignedShards`): such a catalog is stored data, and has no register until `cluster apply` signs it.
