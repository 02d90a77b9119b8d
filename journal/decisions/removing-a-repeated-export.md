# Removing a repeated export

## Problem

Without guesses about copies, an export that repeats receipts under another lane, number or time zone doubles its day until someone removes it.
The copies are in released cells by then.

## Options

| Option | Result |
|---|---|
| Void each copy | A void after the release is a refund. Net sales are right, and sales, units, footfall and hours stay doubled. `transaction_count` never agrees. |
| A negative correction in the day cell | The day's total is right, and each hour stays doubled. |
| Fold the day again | Two folds of one hour can differ by one basket. |
| Subtract from each cell | A route no longer says whether a folded line is in its hour's cell or the day cell, once the day has its breakdown. Each cell would also be a new sum to certify. |
| **Subtract from each hour, and merge its cells** | At most one new sum an hour. The hours with copies lose their categories. |

The removed records stay in the log, and the checkpoint lists their positions. All eight kinds of log record are taken, and the reader that skips orphaned records already had one entry point.
So an id is free after its removal, which makes a mistake reversible. The daily totals are summed from the log again.

## Which sums may leave

The first rule compared each hour by itself: the copies had to differ by `k` shoppers, or not at all, from the sums that one run had released.
The test gives basket `i` the units `4^i`, reads each released cell as a vector, and searches all combinations, with `k` = 3.
That rule exposed shoppers in 30 of 153 histories. Part of that was a bug in matching copies to originals, so the rule's own share is not known.
It was dropped since it cannot see a combination of several hours, as when a copy is shifted into another hour that has copies.

The rule in `privacy/new_sums.go` works on ranks, and is sufficient for the sums that it models. With `-histories 5000`, no removal exposed a shopper in 3,952 histories, and 1,848 of them kept every hour.
The other 1,048 were skipped because the release of the copies had already exposed someone: an hour less its shifted copy can be one basket. No rule at the removal can undo that.
These histories have 22 baskets, so most failures to keep an hour are hours near `k`.

The rule forgot earlier removals, which no history had. A tester removed the copies of a doubled day lane by lane (15, 14 and 1 sales), and the second result less half of the first total was the last basket.
A later removal from a day is now a correction, so such a day ends as posted late. Keeping the earlier sums in the model would keep it exact, and needs the positions of each removal.

The model lacks the category cells and the breakdown. A lane that sells only its own categories could differ from their cells by one line. That is listed as a disclosure, like the forced release, and needs the local token too.

## Not done

After an adoption the ledger has matched the copies against the adopted cells, and cannot unmatch them, so the removal is refused.
A takeover by replay also brings removed copies back. Both leave a flagged day. A standby that mirrors the directory has neither problem.
