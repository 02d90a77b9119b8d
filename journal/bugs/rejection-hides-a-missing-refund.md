# A rejection hid a refund that only the totals showed

- **Found by** the author (a model) of the fix of [differing refunds](mismatched-refund-leaves-sale-day-exact.md), by reading.
- **Symptom.** A day had a rejected line and a return that never arrived. Its totals differed in refunds, and the day of that return's sale stayed exact.
- **Cause.** The rule left each day with a rejection to the rejected list, which flags only the originals of its own entries.
- **Fix.** That exemption is removed.
- **Not built.** Subtracting the entries from the difference. A malformed or evicted entry has no amount.
- **Cost.** Totals that count a rejected refund flag the two correction windows before its day until they agree, and not only its sale's day. So do totals with `transaction_count` and without `footfall` that count any rejected line. A clearing of that day does not end those flags.
- **Test.** `gateway.TestRejectionHidesNoMissingRefundOfItsDay`
