# A future-dated conflict that was resolved under 0.5.0 counts twice in a race

Open.

- **Found by** an independent tester (a model), on real processes. It is not shown to be a regression.
- **Symptom.** One relay is stopped. 0.5.0 rejects conflicts dated 2 hours ahead, which are entered again and resolved. All nodes are upgraded. The relay returns after the ids' owners are deleted, and reaches the gateway before its peer. The day is exact with 5000 of 3500 cents, in 2 of 11 runs.
- **Cause.** Not established. The tester suspects a race between that relay's first claim and the copies. No fix was tried.
- **Test.** None: there is no deterministic reproduction yet. It shares the README row of [a related bug](relay-cut-off-from-its-peer-repeats-a-conflict.md).
