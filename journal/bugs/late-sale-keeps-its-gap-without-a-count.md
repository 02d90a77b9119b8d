# After a takeover, a day with late sales stays a gap under totals without a count

Open.

- **Found by** an independent tester (a model), on real processes. It is a cost of 2441ae1d3: 0.5.0 has no such gap.
- **Symptom.** A takeover loses a day's rejections, and an earlier day gains sales. All days' amounts and footfall agree. The rejections' day becomes exact, and the earlier day stays a gap until the later day's `transaction_count` agrees. In a quiet store, earlier `posted_late` days do so without a late sale.
- **Cause.** `listLateOriginals` sets `MayHaveVoid`, since a successor lacks the entries' types. By reading, in a quiet store `SumGain` sums a group of days, so the correction itself is their gain.
- **Rejected,** not built. Ending the gap with the amounts: they need not count the void of an earlier day's sale, so that would trade this flag for the wrong answer of `gateway.TestLateOriginalOfALostVoidIsAGapAfterTotalsWithoutACount`. A fix needs the entries' types to outlast a takeover.
- **Test.** `gateway.TestAmountsEndTheGapOfALateSaleBeforeALostRejection`, marked. The quiet store has none.
