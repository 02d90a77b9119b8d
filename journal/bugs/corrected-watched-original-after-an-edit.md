# A watched refund with a corrected original counted as a repeat after an edit

**Found by** an independent tester (a model), by reading the code. A test reproduced it.

**Symptom.** After an edit of the chain or the mapping, an export that corrected a return's original changed nothing, and both sales' days stayed exact.

**Cause.** Under another catalog or mapping the content of a receipt can differ, so the watcher compared only its totals.

**Fix.** A copy that names other originals under the same id scheme is no repeat. It goes to the gateway, which rejects it as a conflict, as it does without an edit.

**Cost.** As in an import, a mapping that gains `original_receipt` makes conflicts of the saved returns that are read again. After an edit that changes the ids, originals are not compared.

**Test.** `watch.TestCorrectedOriginalReachesTheGatewayAfterAnEdit`.
