# After `hourly_retention_days` was raised, a replaced gateway never synced

- **Found by** an independent tester (a model).
- **Symptom.** Every push was refused as invalid.
- **Cause.** The gateway sends back the expired days that it adopted, and they were judged by the current setting.
- **Fix.** They are accepted if the shard has the day expired, or if it is past the lowest retention ever. A replica with the same digest keeps its hours. Peers get such days from storage, not from the cache.
- **Cost.** Raising the setting needs catalog format 4. A raise by an earlier release is not recorded: after a loss of all central disks without a backup, the refusal names the chain file's `earlier_hourly_retention_days`. Before that key, the setting had to be lowered and raised again, which expired hours.
- **Tried and rejected, for that case.** After the loss, only the gateway's block says that the day had expired. Trusting it would let any store's certificate end the hourly queries of its whole shard.
- **Test.** `storage.TestAdoptedExpiredDayIsAcceptedAfterRetentionIsRaised`, `storage.TestEmptyReplicaAcceptsDayThatAnEarlierRetentionExpired`, `storage.TestGatewayCannotExpireChangedDayWithinRetention`; `storage.TestEmptyReplicaAcceptsDayThatAnUnrecordedRetentionExpired`
