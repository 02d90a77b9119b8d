# A watcher drops a repeated export only by its odds

## Problem

The import's rules for copies [dropped a busy store's sales](../bugs/busy-store-sales-dropped-as-a-repeated-export.md) and [cyclic numbers](../bugs/cyclic-numbers-dropped-as-another-time-zone.md) in a watcher, and a constant [missed short lanes](../bugs/renumbered-export-of-short-lanes-counted-twice.md).

## Rule

For each shift of time, the receipts of a read are matched one to one with saved ones, by lane and all together. A match multiplies a likelihood ratio by about the inverse of its chance, and a receipt without one divides it by 10. The chance comes from the frequency of the totals among the 65 receipts around, the number of candidates, and, for equal seconds, how busy the lane is. The matches are copies once successive receipts with three distinct totals reach 10 million.

## Options

| Option | Result |
|---|---|
| Undo the search | Not chosen. A repeated day would count twice without a flag. |
| Subtract the matches at a control shift | Not built. The few receipts of one append give too noisy an estimate. |
| The frequency of totals over the whole read | Not built. It understates the chance during a promotion. |
| Count each receipt nearby, and each whole minute, as a candidate for a second | Built first. It missed a repeat of five receipts in the random histories. |
| **The likelihood ratio** | Built. It drops no sale of the seeded traffic, at 1 to 25 receipts a minute and 4 to 40 prices, and finds each repeat of it. |

## Cost

A repeat needs about eight receipts without seconds, or three to five with them, and more in a busy store with few prices. Three sufficed before, except for renumbered ones without seconds. A shorter one counts twice, as in 0.5.0.
