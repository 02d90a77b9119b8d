# A recovered refund counted twice while it moved to its sale's day

- **Found by** the fault checker's test, in one run after 1,020 faults had shown nothing: two versions had one refund more than the tills had sent.
- **Cause.** A recovered refund is first booked on the day of its payment, and evidence later moves it to its sale's day. The day of payment had too few shoppers for a cell,
  so its amounts had been posted to a later day. The sale's day gained the refund at once, while the subtraction waited for the next posting. A disk loss in that wait kept the excess until the next control totals.
- **Wrong guess.** I first blamed the guessed day of payment in `queueUnbookedRefunds`. The versions showed the excess before that adoption.
- **Fix.** A move between sale dates is booked on the next day with a cell to which the day's amounts can have been posted (`findBookingDay`), so both sides leave in one version.
  Changing `findRefundDay` would do it too, but for every quiet day, with no loss.
- **That fix was incomplete,** and the checker failed again. After a settle, the day with the cell can be open, and the subtraction waited for its close.
  A correction of refunds now leaves on an open day too (`gateway.TestRefundThatMovesFromAnOpenDayCountsOnce`).
- **Test.** `gateway.TestRefundThatMovesFromADayWithoutCellsCountsOnce` has 80 cents for 40 without the fix.
  Of 2,500 new histories (from 300000), two have an extra flag, with and without the fix: 300306 and 301464.
