# One hung fsync stopped a third of the stores

- **Found by** an independent tester (a model).
- **Symptom.** Gateways stayed on the node for as long as it hung, and `status` passed.
- **Cause.** `pending` messages had no limit.
- **Fix.** After 10 s in which no write ends, requests are refused. `disk_failing` in the status names the node, also after a failed write.
- **Cost.** A pause of all writes for 10 s, as behind a large checkpoint, makes gateways reconnect.
- **Test.** `replica.TestHungDiskRefusesRequests`, `replica.TestSlowDiskThatProgressesRefusesNothing`
