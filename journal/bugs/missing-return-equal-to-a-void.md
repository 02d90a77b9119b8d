# A missing return that equaled a refunded void left its sale's day exact

- **Found by** an independent tester (a model), on real processes. It came with the rule for [one missing sale](missing-sale-flags-two-windows.md).
- **Symptom.** The gateway booked a void of 100 cents as a refund, the tills counted it as a cancellation, and a return of 100 cents was missing. Totals without `footfall` differed by `sales_cents: -100, transaction_count: 1`, and the earlier days stayed exact.
- **Cause.** Two ways of counting voids had equally many differing fields. `findDifferences` took the first, in which the difference looked like one sale.
- **Fix.** If either `sales_cents` or `refund_cents` can be the field that differs, it is `refund_cents`. That also covers totals without a count.
- **Rejected.** Requiring equal signs of the count and the sales in `isLoneSale`: the flag would tell a remote caller whether a guess is above the withheld sales. Preferring `refund_cents` in every tie: by reading, one missing sale beside any void would flag the earlier days despite `footfall`.
- **Cost.** Without `footfall`, a missing sale that equals the day's cancellations flags the earlier days too. The totals cannot tell it from a return.
- **Test.** `gateway.TestMissingReturnThatEqualsARefundedVoidFlagsEarlierDays`
