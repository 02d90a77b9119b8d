# A closed store's time zone delayed the end of a range

- **Found by** an independent tester's (a model's) comparison of export rows with their own queries. A region's row was `complete` and "All received", while the query for that region was `partial`.
- **Symptom.** The region had a store in Auckland, and a purged store in UTC that had never sent anything. Its ended day had `has_ended: false` and no listed store for 13 more hours. Each day was so. No figure was wrong.
- **Cause.** The export was right. The query took the end of its range from the calendars of all selected stores, including those that had closed before it or had yet to open.
- **Wrong guess.** That the export had dropped a cause, since that query also counted a store with pending returns. Those make no answer partial.
- **Fix.** A zone counts for `has_ended` and `through` only if the range's last day lies between the first `opened` and the last `closed` of its selected stores. A gateway rejects other dates. A closed store's own last day is still awaited. If no zone is left, all count, so a future range is never complete.
- **Under a manual clock,** a removal takes its `closed` date from the operator's system clock. The tester's simulation ran two years earlier, so there the store still counts. With the same dates on both clocks, that history is `complete` after the fix and `partial` before it.
- **Cost.** One range of days for each zone of a selection.
- **Test.** `query.TestRangeEndsWithoutTheZoneOfAStoreOutsideItsDates`
