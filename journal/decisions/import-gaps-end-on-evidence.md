# What ends the gap of an import's rejection

**Problem.** The gateway keeps only the id of a reported rejection, so the importer encoded 11 fields in it: hashes of the
neighbouring receipts, a count, and a fingerprint of the file's rows. A later import that matched them ended the gap. Each
review found another file that matched without having the receipt, such as a shorter export after a row with a shifted time,
and another correction that did not match, such as one under a new `receipt_scope`. The inference took 315 lines, and most of
another 332.

**Decision.** Three things end a gap: a receipt with the same id and time, control totals that agree, or a resolution. The id
is one 64-bit hash of the receipt's id and of the times of its first and last rows, and is never parsed. The last row is
included so that one of two receipts with a reused number does not end the gap of both. Ids of earlier releases need no
reader, since totals and resolutions ignore the id.

**The day of a refund's sale.** A day's totals count refunds by the day of the return. So the totals of 3 January agree
although a return of 4 January, of one of its sales, is rejected, and they would have ended the gap of 3 January.

| Option | Outcome |
|---|---|
| The importer withholds the totals of such a day | Not built. A remote import cannot list ids, and a till's own close would still end the gap. |
| A report names the original's date | Built, then replaced. The importer had to look the original up, and made gaps of a whole correction window if it could not. |
| A report names the original's id | Chosen. The gateway already finds that day for its own rejections, also when the sale arrives later. With it the importer's lookup went, 80 lines. |

Totals need not count the void of another day's sale, so such a report has `is_void`, and the importer resolves it only if
`transaction_count` agrees too. A row whose type is unreadable counts as a void.

**Wrong guesses.** I put the date into the id, to know whose totals end it; the entry's own day is enough. I expected the
gateway to list the original's day at once, but it looked only before a release, and an import that records nothing causes none.

**Cost.** A corrected row that had no readable number or time now needs `--totals`, `--trust-files` or a resolution. A stated
date in the future or over a year ago is no longer a gap itself, since no totals would ever end that; its neighbours' days are.
