# A test of a removal raced with a gateway's resend

**Found by** a developer, who ran each fault case by itself on busy cores.

**Symptom.** `TestStoreThatInitRemovesAfterALossIsExpected` failed 6 of 64 runs: `cluster apply` could not tell whether the removed store had data.

**Cause.** The test wipes every aggregator and applies an unconfirmed removal at once, while the other store's gateway reconnects. From that connection until its resend ends, its store is unavailable, so the command's query fails and it refuses. That refusal is intended. The test left the order to chance.

**Fix.** The test cuts that gateway off, and runs both orders in which the edit must succeed: before the reconnection, and after the resend. Its assertion is unchanged. It passed 96 of 96 runs of both under the same load.

**Not done.** The command could ask only about the removed stores. A removed category needs every store, though, and a retry ends the refusal.
