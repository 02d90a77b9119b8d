# A stale output directory overrode intact aggregators

- **Found by** an independent tester (a model), before the revision jump was released.
- **Symptom:** One aggregator ran on an empty disk while two intact ones were down. A rename from an old output directory reached every node, and lowered `min_shoppers` from 20 to 10.
- **Cause:** The revision jumped on the evidence of the responding nodes alone, and so outranked the silent nodes' catalog.
- **Fix:** A jump needs a response from every aggregator that is not declared lost. In doubt, an edit of the chain file is refused, unless it changes only aggregators.
- **Cost:** While a store is restored or lost and an aggregator is down, the current directory's edits are refused too. A recovering node beside a ready one causes no refusal.
- **Rejected:** A majority as proof: two empty nodes can run beside an intact one that is down.
- **Open:** In doubt, other commands take the consecutive revision, which a gateway may have. A refusal would block a revocation or a dead node's replacement.
  `operator.TestRevocationBesideASilentNodeReusesNoRevision`, expected to fail.
- **Test:** `operator.TestEditIsRefusedWhileACentralLossIsUnproven`, `operator.TestRevocationDoesNotJumpWhileACentralLossIsUnproven`
- **Later.** [A redesign](catalog-register.md) replaced these rules, and the tests above lost their expected failures.
