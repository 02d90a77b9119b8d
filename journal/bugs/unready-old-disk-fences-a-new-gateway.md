# An old disk's own node fenced the new gateway

- **Found by** an independent tester (a model).
- **Symptom.** After a total loss and a new gateway, one member is down and excluded. The others restart, one on a disk from before the loss, and the gateway pushes to that one. The only gateway was fenced and the store stayed unavailable, in 6 runs of 6.
- **Cause.** [R9](../decisions/history-id.md) spared the gateway only on a replica that was behind the old disk. The old disk's node is behind no peer, and has no loss promise until it has their reports. The test showed the same mistake for an equal epoch, where the other writer fenced the gateway.
- **Fix.** A state fences a gateway only if its holder is ready, or it has the pushed `history_id`. Otherwise a higher epoch gives `SUPERSEDED`, and in an equal one the push waits for the recovery. This replaces `isBehindOtherHistory`.
- **Not chosen.** To compare only the ids, and fence if one is 0. An old disk of 0.5.0 has that id, and a ready replica's state of another history does prove a second gateway.
- **Cost.** A replaced gateway of another history that meets only unready holders is fenced later: by its next grant, or by a ready holder.
- **Test.** `simulation.TestUnreadyOldDiskFencesNoGateway`.
