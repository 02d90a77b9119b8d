# A negative refund had no caveat if another hour's refund offset it

A model found it by reading. The void of a negative sale and that of a positive one, paid in different hours, left in one batch. By return date, the first hour's lower bound was false.

- **Cause:** Linked refunds were summed by day of payment before their sign was tested.
- **Fix:** They are summed by hour of payment. A reversal has the hour of its refund, so those still cancel out.
- **Cost:** Such a batch also loses its bounds by sale date.
- **Test:** `gateway.TestNegativeRefundOfOneHourHasACaveatBesideAPositiveOneOfAnother`
