# Independent review of the folding rules

The question: do first shoppers, the weekly breakdown, deferral or the limit on negative parts disclose a lone basket, or give a false bound?

## Keys, marks and caveats

One shopper is alone in an hour, with each of the 511 baskets of 9 categories. The background is random but fixed: 4 days of 3 hours, with no coupon.
An outcome is the keys, marks and caveats of every release of `privacy.Buffer`, up to the week's close. Each entry is the number of outcomes / the baskets in the smallest one.

| Scenario | 14 baskets an hour | 24 | 40 |
|---|---|---|---|
| Plain; voided; returned; buffer lost in mid-week | 3 / 16 | 2 / 255 | 2 / 127 |
| Late sale | 4 / 31 | 2 / 255 | 2 / 128 |
| Late sale and settle | 1 / 511 | 1 / 511 | 1 / 511 |
| Threshold raised to 15 | 3 / 16 | 3 / 127 | 2 / 127 |
| Category moved | 3 / 16 | 8 / 63 | 2 / 127 |

No outcome identifies a basket. An observer who knows all other baskets can narrow it to 16. The probable cause is groups at `k - 1`, a documented disclosure, but it was not traced.
A first run with 12 backgrounds timed out. Cell values and their differences were not examined, and neither was a real gateway's restore.

## Bounds

`query.TestBoundsContainTheTillsOfRandomWeeks` drives a real gateway with coupons, late sales of 10 buyers or more, returns and voids, also after the week's close. A quarter of the seeds move a category.
With `-weekly-histories 400`, none of 204,933 daily and weekly intervals excludes the truth. Another 75,581 are null; the coupons are deliberately large. Weekly cells never change a store's total.

## Findings

- The void of one basket sets a refund caveat if its negative lines exceed half of its total. `query.TestCaveatsDoNotShowThatAVoidedBasketHadALargeCoupon` is marked as a known bug.
  Neither apparent fix was built: no caveat would allow false bounds of refunds, and a caveat for every void would remove most of them.
- After a category moves, weekly cells move sales from rows with no department to rows with one (4 of the first 8 seeds with a move). The bounds hold; the manual omitted this case.
