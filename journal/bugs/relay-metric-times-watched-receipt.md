# A relay's metric showed the minute of a watched receipt

- **Found by** an independent tester (a model).
- **Symptom.** `storesum_relay_delivered_through_timestamp_seconds`, which needs no token, still showed 09:17 at noon for a lone basket of that minute.
- **Cause.** An unfinished receipt limits the claims, and the metric was the latest claim, which never falls.
- **Fix.** The metric, and the status for a remote caller, have the time of the last claim's delivery, which no receipt affects.
- **Tried and rejected.** Rounding to an hour: the lag would still show that the hour had a receipt.
- **Cost.** The metric no longer shows a stalled watched file. `watch_error` and the gap do.
- **Test.** `relay.TestRemoteStatusDoesNotFollowAnUnfinishedReceipt`
