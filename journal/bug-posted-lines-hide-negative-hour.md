# Lines that were posted late gave a false bound

- **Found by** an independent tester (a model). The refund case was found by reading the other caveat kinds.
- **Symptom.** A line of -300 cents of hour 10 and one of 500 cents of hour 11 were posted to the next day. For hour 10 of both days,
  `sales_cents_low` was 1200, and the tills had 900. The fault checker had an exemption for negative postings, which hid it.
- **Cause.** Posted lines have no slot in the daily breakdown, and both hourly caveats summed them as one hour.
  Also, a negative refund that was posted late had its caveat by return date only on the day of payment.
- **Fix.** The hourly caveats group lines by their own day and hour. The day that books a refund gets the caveat of the day of payment.
  The checker's exemption is deleted.
- **Cost.** Null bounds on those booking days. No format changes, and days that are already released get no new caveat.
- **Tests.** `privacy.TestPostedSalesKeepTheirOwnHoursInCaveats`, `privacy.TestPostedNegativeRefundHasCaveatOnBookingDay`,
  `privacy.TestRefundCaveatOfEarlierRunIsCopiedToBookingDay`
