# Former replicas count only on evidence of a skipped move

## Problem

An empty majority [makes a store unavailable](majority-loss.md), except after a [skipped move](shard-handover.md), where the former replicas have every ack. A node that was replaced while it was down sees a skipped move too, so [two of them hid a loss](../bugs/two-former-replicas-hide-a-majority-loss.md).

## Options

| Option | Verdict |
|---|---|
| Trust no former replica | Safe, but every skipped move of a majority would wait for all gateways, and retired stores for a restore. |
| Each replica saves the placement under which it last saw a quorum | Not built. Every ordinary start and move would write it, also on a full disk. |
| Former replicas report the replicas that they have left | Not enough alone. Two old disks from before both moves agree, although the remaining member saw the moves. |
| Members report that too, until they have seen a ready majority (H3) | Chosen. |

## The rule

A node that sees a shard's replicas change, with no move in progress, keeps a digest of the earlier ones in memory. A move needs a majority to see its joint quorum. So if a majority of former replicas has one digest, no move has started from that placement.
Each member that has a state must have the same digest. One that recovers under this rule takes it, and each resets it on seeing a ready majority, which may have acked without it.

## Costs

- The evidence ends with the process, and a skip from a joint quorum gives none. The stores then wait for their gateways. In 1,000 seeds of `TestPromisesHoldWhenPlacementsSkipMoves`, which kills a node every few seconds, grants after a restore's promise rose from 197 to 325.
- An entry has 9 more bytes during a skipped move.

## What remains

- All replicas lose their disks, and a majority of former ones returns on images of one placement. That is a majority of old disks.
- After a real skip, the new majority acks and loses its disks before any other holder has seen it ready. Its disks and messages equal those of a majority that was never ready.
