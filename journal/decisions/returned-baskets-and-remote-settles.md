# Returned baskets and remote settles

## A returned basket

A return of 6 lines counted as one returner of a batch, but its lines revised 6 cells of one hour in one version. That listed the basket.
No test saw it: the simulator returned only first lines, and the property tests counted returners, not categories per sale.

| Option | Verdict |
|---|---|
| Make a return with several categories a total on arrival | Misses a till that sends one return per line, and refunds pending in a snapshot of the previous release. Not built. |
| Group a run's pending refunds by sale (chosen) | Covers both, with no format change: the flag for totals existed for voids. |
| Require 10 returners in each revised cell | Would also hide single amounts, but almost no refund would keep its hour. The analyst wants them. Not built. |

The cost is in refund value, since long returns are large. `storesum bench privacy`, share of linked refunds with their category by day:

| Baskets a day | Single lines only | 2% whole baskets and 15% of 2 or 3 items |
|---|---|---|
| 16,700 | 99.1% | 65.7% |
| 3,000 | 94.6% | 64.3% |
| 1,000 | 75.4% | 52.0% |

The mix is an assumption, with no source data. A first guess, 5% whole baskets and 15% of any length, gave 41% at the two larger sizes.
Returns of one sale that leave in different runs still each keep their category.

The property test then failed with "linked refund outlasted its day": a total waits for every line of its sale, where a single line waited only for its own.
Releasing parts of the total would show those parts, so the check now allows that wait.

### Winning the categories back

A later attempt found no way that keeps the basket hidden. Returns of several categories are 37% of the refunds' value at 16,700 baskets a day, and 31% at 3,000.

| Option | Verdict |
|---|---|
| Release the total now, and move it to its categories once 10 such returns of one sale day have gathered | Each total can be read, and most columns then hold one line. Matching two or three amounts to a total lists the basket. Not built. |
| Release no total, and put 10 returners of one sale day in its columns together | The day of payment must be exact at its close, so they must also share that day. That covers 2.7% of the value at 16,700 baskets and none at 3,000. Not built. |

## A remote settle

Anyone with the admin token could settle after each basket, and read its total and minute.

| Option | Verdict |
|---|---|
| Refuse a remote settle of a trading store | Leaks nothing, but breaks nightly `storesum settle --gateways-file`. |
| Release all that has 10 shoppers, the open hour included | Whether a call releases anything gives the minute of every tenth basket, and it spends the reserve. |
| Close the ended days, and today at its end (chosen) | No sale leaves earlier than a timed run would release it, apart from the grace period and the late window. A nightly settle has the day's total at 00:05 instead of at once. |

The operator also writes the `closed` date, so it counts only while the store has no later transaction.
A remote fault checker must now let its stores go idle before its last settle. That settle [adds nothing](../bugs/remote-settle-of-an-idle-store.md) to the idle release.
