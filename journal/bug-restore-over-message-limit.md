# A history over 128 MiB could never be restored

- **Found by** an independent tester (a model). The replacement gateway never synced.
- **Cause.** The aggregator sent all days in one message.
- **Fix.** A reply ends after 32 MiB. Gateways, the previous release's too, already ask for the days that still differ. That alone failed, because the first push then held every adopted day. A push over 64 MiB is now sent without its blocks, and the replica's manifest selects the days that differ.
- **Limit.** For the other direction, see bug-resend-over-message-limit.md.
- **Cost.** The gateway decodes the received days again in each round.
- **Test.** `storage.TestDeltaPrefixesTransferAHistoryInBoundedMessages`, `uplink.TestRestoreCollectsOneDayFromEachReply`, `uplink.TestOversizedPushAsksForTheManifestFirst`
