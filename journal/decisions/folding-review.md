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

No outcome identifies a basket. An observer who knows all other baskets can narrow it to 16. The probable cause is groups at `k - 1`, a documented disclosure, which a [later trace](../bugs/keys-narrow-a-lone-basket.md) supports.
A first run with 12 backgrounds timed out. Cell values and their differences were not examined, and neither was a real gateway's restore.

## Bounds

`query.TestBoundsContainTheTillsOfRandomWeeks` drives a real gateway with coupons, late sales of 10 buyers or more, returns and voids, also after the week's close. A quarter of the seeds move a category.
With `-weekly-histories 400`, none of 204,933 daily and weekly intervals excludes the truth. Another 75,581 are null; the coupons are deliberately large. Weekly cells never change a store's total.

## Findings

- The void of one basket sets a refund caveat if its negative lines exceed half of its total. `query.TestCaveatsDoNotShowThatAVoidedBasketHadALargeCoupon` is marked as a known bug.
  Neither apparent fix was built: no caveat would allow false bounds of refunds, and a caveat for every void would remove most of them.
- After a category moves, weekly cells move sales from rows with no department to rows with one (4 of the first 8 seeds with a move). The bounds hold; the manual omitted this case.

## Second attempt: every byte of a real gateway

The first attempt compared keys and marks of `privacy.Buffer`. This one, again by a model that did not write the rules, records every push of a real gateway and its sync protocol, hour by hour (test/recovery).
Queries, bounds, estimates, stock-out lists and `/v1/changes` are computed from those pushes and the chain file, so equal pushes mean equal answers. They were not compared separately.

### Pairs of histories

Five days of 96 baskets, up to the week's close, and one basket outside trading hours. 11 scenarios, each with and without a lane: an ordinary day, a void, three late uploads, a settle, four disk faults and a lost version.
With a lane, a disk fault is a failover with the outbox's replay. Category sums must change with the basket, so the other history may exchange it with one of the day's first hour. Everything else must be byte for byte the same.

| Varied | Result before the fixes |
|---|---|
| Categories and line amounts, with or without a small coupon | Equal in 20 of 22. After a restore, three caveats showed whether the only replayed basket had a coupon of any size |
| Hour, after closing | Equal |
| Hour, before opening | Different in 16 of 22: today entered `withholding` at the first run after its first basket |

**The coupon.** A sale that leaves as a total set the caveats if any of its lines was negative. Now every total sets them, as corrections did. Its own day has no bounds anyway; a day that books it late now always loses them.
Keeping the negative sum, and applying the limit of a half, would need a new snapshot format and would still show large coupons.

**The hour.** Today is now withheld from its first ended hour until it has released sales, as an ended day already was. Costs and rejected options:

- Before opening, a store's today reads "Folded or zero" and "Day still open", not 0.00. That is the point: 0 and 1 to 9 shoppers must look alike.
- A fenced gateway took `withholding` for the days of its sales, and so flagged an empty today. Two tests showed that; it now leaves out a today without a transaction.
- Exempting every settled store kept the leak for those that settle each night. Only the settle's own run and a settle after today's trade are exempt.
- A closure is exempt, or a closed day would read "too few shoppers". A basket on such a day shows its hour.
- Withholding every open day was simpler, but would end the exact hours of a busy store that has no reserve.

Still shown, and now in the manual: `UNALLOCATED_REPLAY` says that a sale preceded the loss, so it tells 02:30 from 06:30 if the lost gateway had announced 06:05. Setting it after every failover would cost that day's bounds for nothing else.

### Rank test with replayed lines

Units carry balanced base-5 digits, which give each line's coefficient in each cell. Base 3 failed in 4 of 400 histories: a correction and a retraction can put a line in one cell twice, with -1 in another day's.

- Saved versions: no combination of hourly, daily and weekly sums has under `k` shoppers, apart from forced remainders. Seeds 1000 to 1999 pass: 819 have replayed lost lines, 201 weekly sums, 176 a retraction, and 18 all three.
  Two of them failed at first through an error of the check. It treated each line of a forced remainder as known, but a correction puts there, negated, lines that other sums still hide. It now subtracts only the remainder's sum.
- With lost versions, the same claim is false, as the manual says: a replay can differ by one basket. A wrong guess was that only whole totals follow. In 3 of about 500 histories, with `k` of 2 or 3,
  that known total also took one shopper out of a cut of the lost breakdown. The test therefore requires only that no single shopper's basket is split, after whole replays.

Not covered: returns in the replayed histories, two gateways that run at once, and differences of the `shoppers` counts, which are not linear.

### The voided basket's coupon

It cannot be fixed. Baskets of milk 500, and of milk 500 + X with a coupon of -X, can give equal cells for any X, and their voids equal refunds. Only a null bound of refunds is true for both. So either the caveat depends on X,
or every released void removes the chain's bounds of refunds and net sales. A limit taken from the day's sales fails, since another line can offset X there.

### Checks of the tests, and of the cost

With `mustLeaveInDayTotal` disabled, the rank test fails within 100 seeds. After both fixes, `bench categories` on real processes gave 95.3% (seed 9402) and 94.8% (9403, `--coupon-category`) of sales within 2%,
against 94.5% before them (9401), with no null bound. `bench privacy` at 85% identified did not change.
