# A restore's excess left false bounds of footfall by hour

An independent tester (a model) found it. The excess cancelled a basket of one hour and added one to another, and the second hour's `footfall_high` was too low.

- **Cause:** Caveats did not apply to the footfall of a row without a category, since a coupon cannot make that negative.
- **Fix:** An unconditional caveat of a negative hour removes those bounds too.
- **Cost:** So does the same caveat from a day cell whose coupons outweigh its sales.
- **Test:** `query.TestExcessThatHidesACancellationRemovesHourlyBoundsOfFootfall`
