# A fenced gateway served its own fold remotely

- **Found by** an independent tester (a model).
- **Symptom.** The old machine restarted after its directory was copied. Its cells differed from the central total by one basket.
- **Cause.** Without lanes, one claim made all later cells visible.
- **Fix.** A remote caller gets cells and totals only while all cells are acked, as in a store with lanes. So `verify` cannot read a store that has unsent cells; it could not have passed.
- **Missed at first.** A remote `settle --no-wait` then failed on reading the totals. It now prints the version without them (`inspect.TestRemoteSettleOfAnOfflineStoreSucceedsWithoutTotals`).
- **Rejected.** Refusing only once fenced. A gateway learns of that when it sends a version, after the fold.
- **Test.** `gateway.TestUnackedCellsMayDifferAfterAClaim`
