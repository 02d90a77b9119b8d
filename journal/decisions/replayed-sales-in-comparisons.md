# Replayed sales in comparisons

## Problem

After a gateway was replaced at noon and its journal replayed, the day's total was right, and 60% of its sales had no category. Milk showed
-48.5% for a true +4.4%, and all 401 categories with a change fell, in an exact answer.

## The 80% guard

It withholds a change unless the category has its own cell on 80% of store-days, and a morning's cell counts for the whole day.
Tuning it does not help. Over a week, one half day in seven passes any count of days. A test on amounts does not separate the cases either: a
category's folded sales flip between 0 and a whole department's when its completeness changes, so ordinary changes would be withheld.
The guard is for categories near the privacy threshold, and stays as it is. The gateway knows that it replayed, and now says so.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Null each change of a row with such a day | One replaced gateway removes every category change of the chain, again a week later, and again a year later. |
| Leave the day out only in queries by product or hour | It keeps the store's total change. But the pairs are shared by a batch and prepared in the background, so one of the two kinds would be unprepared, and a page's categories would not sum to its cards. |
| Leave the day out of every comparison | Chosen. It is the rule for major late postings, and costs nothing in a query. |

The store loses the comparison of that day's total, though the total is right. `uncompared` and `unallocated_replay` name it.
Days that an earlier release replayed have no mark, so their changes stay misleading, within true bounds.
