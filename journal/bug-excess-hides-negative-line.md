# A department's sales were above their upper bound after a gateway restore

A long run of the fault checker found it. Late sales with coupons were quarantined after a restart on an old disk. Control totals ended the gap, and a department's true sales were above `sales_cents_high`.

- **Cause:** The quarantine releases its excess as one net sum in the day cell. The sum was positive, so it set no caveat, although one department's part was negative and the other's was above the sum.
- **Fix:** An adjustment says whether its sales or refunds may hide a negative part: if its days have a quarantined negative line or cancellation, or deleted raw data. Its cell then gets the caveats of unknown signs.
- **Cost:** Null bounds by product or hour on such days, even if the negative line was in the adopted cells. No format changes. An excess that an earlier release has recorded has no caveat.
- **Test:** `TestExcessThatHidesANegativeLineHasCaveats`, `TestExcessOfPositiveLinesHasNoCaveat`, `TestExcessBesideACancellationHasCaveatsOfSalesAndRefunds`, `TestExcessThatHidesANegativeRefundHasCaveatsOfRefunds`, `TestExcessOfDeletedRawDataHasCaveatsOfSalesAndRefunds`
