# A till that moved to another store counted its sales in both

- **Found by** an independent tester (a model).
- **Symptom.** With its outbox directory and the second store's token, the till replayed the first store's sales there. The chain had 180,000 cents instead of 120,000, marked exact.
- **Cause.** An outbox restarts at any unknown cursor, and neither it nor the reply named a store.
- **Fix.** The reply has the chain's and the store's id. An outbox saves the first, and delivers to no other. While only another store's gateway replies, it refuses new sales too, which would otherwise be stranded. Relays check each other's store likewise.
- **What remains.** An outbox of 0.5.0 learns its store from the first upgraded gateway. A sale that is appended at the second store before any gateway has replied stays in that outbox; its lane is missing there.
- **Test.** `outbox.TestOutboxDeliversOnlyToItsFirstStore`
