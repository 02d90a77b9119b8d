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
