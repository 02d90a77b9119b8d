# A lane's first delivery dropped the sales of a deleted day

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A new relay confirmed 15 sales on the day before its `from`, and first reached the gateway after that day's raw data was deleted. The day stayed exact with 2000 cents of 3500, and nothing was rejected.
- **Cause.** A delivery without an earlier claim is a replay. A replay's lines of a deleted day counted as duplicates unless the day was `missing_lane`. That gap exists only for an expected lane, and only for what it confirms by the day's end. So a restarted outbox lost a late sale of a covered day in the same way.
- **Fix.** Such a line is a duplicate only if its origin has claimed a later time, or the deleted ids have it, or its origin is expected on that day and confirmed it by the day's end, or before a loss of this disk within the last window. Any other makes its day a `rejected_transactions` gap.
- **Wrong guess.** The first rule trusted every line from before a loss, to spare a failback false gaps. An adoption forgets the deleted days and saves the whole replay, so it needs no exception.
- **Cost.** A replay after a loss that keeps the deleted days, such as log damage, can make a false gap of a deleted day on which a lane sent outside its dates. No format changes.
- **Fixed later.** An expected lane's late sale was still a duplicate [after a loss without an adoption](replay-after-a-copy-drops-a-late-sale.md).
- **Tests.** `gateway.TestFirstDeliveryOfADeletedDayIsAGap`, `TestFirstDeliveryOfADeletedDayIsAGapAfterATakeover`, `TestLateSaleOfACoveredAndDeletedDayIsAGapInAReplay` and `TestReplayOfAnEarlyLanesDeletedDayIsNoGap`.
