# A reused id resolved a replayed rejection

- **Found by** the failover model, at seed 1091, before the release.
- **Symptom.** With wrapping ids, a takeover deleted an acked refund from an exact day.
- **Cause.** A replayed void waited for its sale. A transaction of two weeks later had the void's id, and counted as its correction. An ordinary gateway has evicted an entry by then.
- **Fix.** A transaction that is dated over a window and a day after a lane's rejected line does not correct it.
- **Wrong guess.** A failed retry took a waiting void out of the index, so that the next owner of its original's id did not retry it. That was a bug too, which left a gap, and is fixed. It was not the cause.
- **Tests.** `gateway.TestLaterOwnerOfItsIDResolvesNoReplayedRejection`, `gateway.TestWaitingVoidIsRetriedForEachOwnerOfItsOriginalID`
