# A history over 128 MiB could never be restored

- **Found by** an independent tester (a model). The replacement gateway never synced.
- **Cause.** The aggregator sent all days in one message.
- **Fix.** A reply ends after 32 MiB. Gateways, the previous release's too, already ask for the days that still differ.
- **Limit.** By reading, a resend of such a history after the loss of all central disks still needs one message.
- **Cost.** The gateway decodes the received days again in each round.
- **Test.** `storage.TestDeltaPrefixesTransferAHistoryInBoundedMessages`, `uplink.TestRestoreCollectsOneDayFromEachReply`
