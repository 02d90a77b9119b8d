# A node that responded was replaced

- **Found by** an independent tester (a model).
- **Symptom.** A node with a full disk could not save an edit that added a shard, and was replaced after `replace_after`.
- **Cause.** Its messages had another placement's digest, were dropped, and so counted as silence.
- **Fix.** Such a message ends the silence.
- **Cost.** A node that sends under an old placement and can receive nothing is not replaced automatically.
- **Test.** `replica.TestPeerUnderAnotherPlacementIsNotSilent`
