# A full disk deleted the sales that a takeover needed

- **Found by** an independent tester (a model), before the release, as a regression of [an earlier fix](full-disk-stops-outbox.md).
- **Symptom.** Another program filled the disk of a relay and the active gateway. The standby took over, and had 2,880,000 of 3,340,000 cents, with permanent flags.
- **Cause.** The outbox deleted delivered segments to save new sales, and the other program took the space. "Delivered" meant on the gateway's disk, which was the one that failed.
- **Fix.** A full disk deletes only what the retention or `MaxBytes` would. Otherwise the outbox refuses new sales. It still opens and delivers.
- **Considered and rejected.** Keeping only today's lines, or one correction window: a takeover needs three windows to end exact. Stopping after a deletion that freed nothing: the first one can take the only segment.
- **Cost.** An outbox whose `MaxBytes` exceeds its disk refuses sales until that limit is lowered or space is freed.
- **Test.** `outbox.TestFullDiskDeletesOnlyWhatTheLimitsAllow`
