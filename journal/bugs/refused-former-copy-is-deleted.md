# The only copy of acked days was refused, and deleted

- **Found by** an independent tester (a model). It was a regression of [R9](../decisions/history-id.md).
- **Symptom.** After a repair, the members and the gateway lose their disks. The new gateway receives only the store's first day again, and the replaced node returns with four days. Three days stayed at 0 of 180,000 cents, the first stayed exact without 20,000 cents of refunds, and the replaced node deleted its copy.
- **Cause.** There were two wrong guesses.
  - A history that starts no later has "a figure or a flag" for each day, so the former state can be refused. A flag is no substitute for the sales, and the day of a refunded sale gets none.
  - The former replica keeps its copy until the members' head passes its own, which takes a restart of the gateway. But the members adopt its promise before they fetch, so a connected gateway claims a higher epoch at once.
- **Fix.** A fetch of another history's state sends the manifest, and the state is refused only if the reply adds no day. The refusal is logged. A former replica reports its `history_id`, and a state of another history never counts as copied, whatever the heads. That holds across restarts, and also for a former state with the lower head, which is never fetched. A purged store is exempt.
- **Not chosen.** To keep only the states that a member has refused: that mark does not survive a restart. To adopt the former promise later: a backup's state needs it first, and the gateway's next start would still delete the copy.
- **Cost.** One read of the manifest for such a fetch. The former replica keeps the whole shard until its disk is emptied or the shard returns to it. By reading, that also happens if a gateway of 0.5.0 has written between two of 0.6.0 while the replica was down.
- **Not covered.** Days are compared, not amounts. If the new gateway has cells for every day, its figures stay, even if they are lower.
- **Tests.** `simulation.TestFormerStateWithAMissingDayIsNotRefused` and `simulation.TestRefusedFormerStateIsNotDeleted`.
