# A takeover lists a gap for a late void

- **Found by** a developer (a model), in a comparison with a store without faults. A second reader (a model) reproduced it.
- **Symptom.** Under a window of 4 days, a void of day 8 names a deleted sale of day 1, and makes no gap. After a takeover on day 9, both days are `rejected_transactions` gaps, and still are on day 16.
- **Cause.** By reading: the replay brings the sale back, so the void seems to name a distant owner of that id. The adopted verdict excuses it only if [its day is settled](../decisions/replay-changes-no-settled-day.md).
- **Fix.** The replay repeats the [absence of the sale](takeover-applies-a-void-of-a-deleted-sale.md). A void without that verdict is still a gap, since the lost gateway may never have had it.
- **Test.** `gateway.TestReplayedVoidOfADeletedSaleIsNoGapOfAnUnsettledDay`.
