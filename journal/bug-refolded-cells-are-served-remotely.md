# A rebuilt gateway served cells that the aggregators would never get

- **Found by** a review of the code (by a model).
- **Symptom.** Before its first claim, a rebuilt or replaced gateway gave a remote caller cells and totals that it had
  folded again. They can differ from the central ones by one basket.
- **Cause.** Released cells were taken to be public, although a restore discards these.
- **Fix.** `/v1/cells` and `/v1/totals` give a remote caller 503 while the disk has cells, and neither an ack nor a
  claim.
- **Still open.** A gateway on an old copy of its disk has an ack, and cannot tell the copy from a restart until it
  connects.
- **Cost.** A new store looks like a replaced one, so it gets the same 503 until its first connection.
- **Test.** `server.TestRemoteCallerGetsNoCellsBeforeTheFirstClaim`,
  `gateway.TestRebuiltCellsMayDifferUntilTheNextClaim`
