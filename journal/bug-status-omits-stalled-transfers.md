# `status` passed while a node's bulk data did not arrive

- **Found by** an independent tester (a model).
- **Symptom.** On a path that passed probes and stalled at large writes, every node looked healthy, although no backlog or repair of that node arrived.
- **Cause.** A peer's health was only its replies to probes, which have their own connection.
- **Fix.** The sender reports `transfer_stalled` for a responsive peer that has received no fragment of its waiting messages for 10 s. `status` names both nodes, and exits with 1.
- **Cost.** None. A path that nothing has used yet is not reported.
- **Tried and rejected.** Judging at the receiver: it cannot tell a lost repair from a slow read, and knows nothing of a lost forward.
- **Test.** `links.TestStatusNamesPeerThatBulkDataDoesNotReach`, `links.TestSlowTransferIsNotStalled`, `inspect.TestStatusNamesBothEndsOfAStalledTransfer`
