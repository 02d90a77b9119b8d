# After a takeover, a void of an unknown id keeps the gaps of corrected rejections

- **Found by** an independent tester (a model), on real processes. It is a regression of [two](takeover-ends-the-gap-of-a-refused-void.md) [fixes](damaged-rejected-list-ends-a-refunds-gap.md).
- **Symptom.** Two days of one window have malformed sales, and the later one has a void of an unknown id. After a takeover or damage, the tills correct the sales and all totals agree, but 5 of 7 days are exact.
- **Cause.** A lost entry counted as an evicted void, whose gaps end only with a count that needs no waiting void. The tills count the waiting void. The later day was also `unverified`, since the void's original could be on the earlier gap.
- **Fix.** A lost entry is only a possible void (`may_have_void`), and a count that includes the listed waiting voids rules it out. If the lost void is one of those, its original applies it on arrival.
- **Rejected,** not built: presuming no void in a rebuild that has kept `rejected`. The adopted version can be another gateway's.
- **Cost.** If raw data of one of the gaps is deleted, the strict count is still needed, since the lost void may wait for a deleted original.
- **Test.** `gateway.TestCountWithAWaitingVoidEndsTheGapsOfLostRejections`
