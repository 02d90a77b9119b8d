# A relay's metric showed the minute of a watched receipt

- **Found by** an independent tester (a model).
- **Symptom.** `storesum_relay_delivered_through_timestamp_seconds`, which needs no token, still showed 09:17 at noon for a lone basket of that minute.
- **Cause.** An unfinished receipt limits the claims, and the metric was the latest claim, which never falls.
- **Fix.** The metric, and the status for a remote caller, have the time of the last claim's delivery, which no receipt affects. A caller on the relay's machine gets the end of the last claim, which falls to the receipt's hour.
- **Tried and rejected.** Rounding to an hour: the lag would still show that the hour had a receipt. Requiring the suffixed token too, as the gateway does: a local program with another token then took its files for delivered before they were read.
- **Cost.** The metric no longer shows a stalled watched file. `watch_error` and the gap do.
- **What remains.** Behind a TCP proxy on that machine, a caller with a store's token who polls the status sees when the value falls. `server.TestCallerBehindATCPProxyCannotTimeAWatchedReceipt` is expected to fail.
- **Test.** `relay.TestRemoteStatusDoesNotFollowAnUnfinishedReceipt`
