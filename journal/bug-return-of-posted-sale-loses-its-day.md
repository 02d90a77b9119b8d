# The return of a posted sale counted on its own day

An independent tester (a model) found it. A day under 10 shoppers was posted to the next. After a rebuild, or in a second import, a return of one of its sales was booked at its own time, and both days were exact.

- **Cause:** A restore and the end of the window drop the routes. The fold then looked only at the sale's own day, which has no cell.
- **Fix:** It takes the nearest day with sales among those that postings connect with the sale's. Only their sum is exact.
- **Cost:** None.
- **Test:** `gateway.TestReturnOfAPostedSaleRevisesTheDayThatBookedItAfterARebuild`
