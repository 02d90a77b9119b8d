# Many small late postings gave a day a false change of +51%

An independent tester (a model) found it. Corrected receipts of 27 days were booked on one day, which stayed in comparisons. Conversely, a posting of 1% kept two days out of them if its day was smaller at the booking. A closed day under 10 shoppers counted as 0 in the total comparison.

- **Cause:** Each posting was judged alone, once, against its own day, and the receiving day got the same flag.
- **Fix:** The gateway counts the transactions that leave or enter each day, and compares the count with that day's baskets whenever either changes. A closed day that is withheld with no released sale is left out.
- **Cost:** Fold snapshot version 4. No new field leaves the store.
- **Test:** `TestManySmallPostingsIntoOneDayLeaveItOutOfComparisons`, `TestRepeatedPostingsFromOneDayAreSummed`, `TestShareOfAPostingFollowsTheSizeOfItsDay`, `TestDayThatAwaitsPostingIsLeftOutOfTheTotalComparison`
