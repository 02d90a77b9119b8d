# A close did not wait for the peer's watched files

- **Found by** an independent tester (a model), by reading the code.
- **Symptom.** A close through one relay reached the gateway without the receipts that the other's watcher still held, such as each lane's last one.
- **Cause.** A relay flushed only its own watcher.
- **Fix.** It also asks a reachable peer that has one, and answers 503 if that fails. An unreachable peer delays no close, since its lane is missing meanwhile.
- **Test.** `relay.TestCloseWaitsForTheFilesOfAReachablePeer`.
