# Counting an imported receipt once

The rules below for joined exports and gaps were replaced later; see the `bug-import-*.md` entries.

**Problem.** A review found 31 small exports that the importer misread or could not be told how to read, most with exit
status 0. The worst counted twice: the id came from the mapping and the file's spelling, so `receipt_scope: store` or
`1001.0` for `1001` made a new transaction. Normalizing the spelling was not enough, since the first release had already
recorded `1.0-20270104-1001.0`.

| Option | Outcome |
|---|---|
| Send every id that another mapping could give, as aliases | Not built. A mapping without a lane cannot derive the earlier id. |
| Store each import's id scheme at the gateway, and refuse a change | Not built. It knows nothing of earlier imports, and refuses a store with two kinds of till. |
| Ask the gateway whether it has a number at a time | Not built. Receipt numbers are sequential, so a remote caller could find the time of every sale. |
| List the recorded ids, times and totals to a local caller, and match in the importer | Chosen. No format changes, and it covers old data. The import must run on the gateway's machine. |

The first release's binary imported 120,060 receipts with ids such as `3.0`. After the upgrade, the same file gave 120,060
duplicates under the same mapping, and again under `receipt_scope: store`.

A matched receipt is not sent. I first meant to send it and let the gateway compare content. But discounts are now prorated
in sorted order, so that row order cannot change a cell, and a cent can move between categories. Discounted receipts of the
first release would have become conflicts. The cost is that a receipt whose only change is a category is a duplicate.

Matching on number, time of day and amount across all dates would catch any change of date keys. I dropped it, since a cafe's
receipt 1 at 07:00 for one coffee recurs daily. Only the instants that another key gives the same text are tried.

**Joined exports.** Treating each repeated header as a new file breaks paginated reports, which repeat it inside a receipt.
So the parts around a header are merged if they share no line, are copies if they are equal, and are rejected otherwise.
One identical row on both sides can be either, and is rejected.

**Gaps.** A rejected row may have no id for the gateway to clear. Its readable fields go, hashed, into a synthetic id that a
later import matches. Rejections are reported before any sale is sent, so an interrupted import cannot leave them unlisted.

**Dates.** Adding `ymd` made nearly every `dd/mm/yy` file ambiguous. Year-first is dropped if it is before the store's
opening or spreads the file over years. It is never chosen on such evidence: old day-first history would be misread.

**Respelled inputs.** 437 variants of five CSV layouts, POSLog, JSON Lines and a mapping found three faults: bare carriage
returns with a line break inside a field were refused, a NUL after a store's name dropped the row, and an empty Shopify subtotal
dropped its discount. All are fixed. Amounts with an exponent stay rejected, since a spreadsheet has rounded them. A row whose
store name is damaged in another way still counts as another store's.

**Real data.** The committed sample is from Online Retail, which has unit prices, a return prefix and ids such as `17850.0`.
The 75,000-row grocery sample and the NCR file are no longer read by a test. Both releases give 23,393,524 and 107 cents for them.
