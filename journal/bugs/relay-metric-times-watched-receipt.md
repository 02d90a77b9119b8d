# A relay's metric showed the minute of a watched receipt

- **Found by** an independent tester (a model).
- **Symptom.** `storesum_relay_delivered_through_timestamp_seconds`, which needs no token, still showed 09:17 at noon for a lone basket of that minute.
- **Cause.** An unfinished receipt limits the claims, and the metric was the latest claim, which never falls.
- **Fix.** The metric, and the status for a remote caller, have the time up to which the files were read at the last claim's delivery, which no receipt affects. A caller on the relay's machine with its local token gets the end of the last claim, which falls to the receipt's hour.
- **Tried and rejected.** Rounding to an hour: the lag would still show that the hour had a receipt. Requiring the local token, with only the delivery time for the others: a local program with another token then took its files for delivered before they were read. A null for those would make it wait forever.
- **The first fix was incomplete.** It took any caller on the relay's machine for local, so one behind a TCP proxy saw when the value fell. The read time is what made it safe to require the local token.
- **Cost.** Without the local token, or if the relay's bundle has none, the value does not wait for a file's unfinished last receipt.
- **Tests.** `relay.TestRemoteStatusDoesNotFollowAnUnfinishedReceipt`, `relay.TestRemoteStatusWaitsForUnreadFiles`, `watch.TestUnfinishedReceiptDoesNotDelayTheReadTime`, `server.TestCallerBehindATCPProxyCannotTimeAWatchedReceipt`.
