# Unreadable input flags the days that its refunds can change

## Problem

A void or a linked return revises the day of its sale. An independent tester (a model) showed three ways to lose one while that day stayed exact: a [malformed watched record](../bugs/malformed-watched-refund-loses-its-link.md), [vanished content](../bugs/lost-watched-content-flags-no-earlier-day.md) and a [rejected row](../bugs/rejected-return-without-a-link.md).

## Rule

| What is readable of the input | Earlier days that are gaps |
|---|---|
| It is a sale, or a return that names no original | None |
| Its CSV mapping has no `original_receipt` | None |
| Its original | That one's day |
| A refund with an unreadable original, or not even the type | The correction window |

`receipt.Entry.AddLink` collects the evidence of each reader, and `importer.listRefundableDays` gives the days to both an import and a watcher. A torn POSLog transaction counts as unreadable, since an exchange starts like a sale.

## Options

| Option | Result |
|---|---|
| The window for each rejection | Not built. One item name with a comma would flag a month. |
| A watcher reports a loss of its lane | Not built. That also retracts the lane's claims, and a relay's losses are times of the outbox, which a file's days are not. |
| **A gap line or a report for each day** | Built. It needs no new format, and outlasts a failover. |

## Remedies and costs

- An import's gaps all end when the refund's own day is verified. A void needs `transaction_count` for that.
- A watcher's are malformed voids, so they end only when their entries are resolved. [Control totals used to end them](../bugs/totals-end-the-gap-of-a-watched-refund.md).
- A watcher's gap without a cause, such as a truncation whose copy is outside the pattern, now covers the window too.
- The window adds one entry for each day to the rejected list, once for each read that has such a record.
