# An imported day is exact only on evidence

**Problem.** Four reviews in a row found imports with wrong totals, exit status 0 and an exact answer, while the importer grew
from 5,622 to 8,860 lines. Six open bugs could not be decided from the file: one cut after row 31 of 40 gave an exact 31,000 for
40,000, and is a valid export of other sales.

| Option | Outcome |
|---|---|
| More heuristics | Cannot work for those six. |
| Send, then close the day with totals | The day becomes a gap, but its wrong receipts are recorded forever. Kept only for remote imports, which cannot see what is recorded. |
| A trial ingest at the gateway | Not built. It would share the gateway's void rules, but needs a rollback of its engine. |
| Sum the recorded and the new transactions in the importer, and refuse a day that differs | Chosen. The gateway still compares at the close, so an error in this sum can refuse a day, but never verify one. |

Without totals the importer marks each day that gains a transaction, before it sends any. A gateway of the previous release has
no `unverified` in its status and is refused. A day that gains nothing goes straight to the gateway, which also knows deleted and
adopted sums; that is how totals alone work later. `--trust-files` closes with the computed sums and the files' own count, so a
transaction that only the gateway has is a difference.

A refused day does not refuse the later returns of its sales. That would have spread one wrong figure over a month.

**Property test.** Each of 500 seeds in 6 formats imports up to three faulty exports with true totals, and then clean ones. No
exact day had a wrong amount or count, and all 3,000 runs ended exact. Its first version demanded the very transactions, and
showed what totals cannot see:

- A sale that is lost together with its void, a second void, and another amount of a voided sale. None changes a figure, so the test now compares effects.
- A repeated row inside a Shopify order passes for a discount, since the subtotal is unchanged. Amounts are right and units too high. It is [now rejected](../bugs/import.md#repeated-row-as-discount), unless the till routinely writes equal rows.
- A missing void of another day's sale needs `transaction_count`, which the test then supplies.

**Cost.** A year of 374,361 transactions as JSON Lines, twice each, on 4 shared cores:

| Import | Seconds |
|---|---|
| Before | 9.8, 10.8 |
| Without evidence | 11.4, 13.3 |
| With `--trust-files`, which closes all 365 days | 18.8, 23.1 |

**Wrong guess.** I expected the importer to shrink. The inference that ended gaps was only about 600 lines; reading and comparing
totals, and the stricter POSLog reader, took more. The other heuristics stay, since each keeps an import without totals from
recording a wrong receipt that cannot be removed.
