# Importing net sales

**Problem.** Thirteen small exports imported with wrong totals and exit status 0, and seven valid ones were refused. The
ready mappings had been written from column names, and not from what each vendor calls net sales.

**What the vendors say.** I read stored excerpts of these pages, not the live ones, and had no real export of any vendor.

| Vendor | Confirmed | Not confirmed |
|---|---|---|
| Shopify, help.shopify.com/manual/reports-and-analytics/shopify-reports/report-types/sales-report | Pending and unpaid orders count. A cancelled order is a sale on its own day and a return on the day of cancellation. | That tips and gift cards are outside net sales, and the formula itself, which I saw only in other companies' pages. Whether `Subtotal` has the tip, so both forms are read. A voided payment without a cancellation, which I net to 0. |
| Square, squareup.com/help/au/en/article/5200-square-glossary | Net sales are product sales after refunds and tax. Tips and gift card sales are added only in the total. | Whether the items export has rows for gift cards, service charges and refunds by amount. The US definition, seen only in a third party's copy. |
| Toast, dev.toasttab.com/doc/devguide/apiOrdersNetSalesCalculation.html | Items less discounts, plus service charges other than gratuities; no voids, deferred items or tax. The page is about the API, and says that it does not describe the reports. | Whether `Net Price` has check-level discounts or an included tax. House account payments. |

**Choices.**

- *Tips, gift cards and voided items* show only in an item's name. A second type column cannot match `Bread (Voided)`, and
  code for each vendor cannot know a shop's gift cards. So a mapping has `rules`, with regular expressions.
- *Included tax* is read from the order's total, as for POSLog. `Taxes` also has the tax on shipping, and the export does
  not say whether there is any, so such an order is rejected until `shipping_is_taxed` is set.
- *A cancellation* is a return at the order's time. Its own time would match Shopify by day, but a later export that says
  `refunded` has no date, and would then return the order again.
- *POSLog amounts.* The reader tries each known reading and takes the first that gives the till's total. Mapping keys were
  the alternative, but one till can mix the forms.
- *Lost seconds.* Dropping the seconds from ids would change recorded ids and merge a sale with its quick refund. The
  comparison instead takes a whole minute to match any time within 60 seconds.
- *Letter case* is folded only in email addresses. Card fingerprints are case-sensitive, and folding every id would change
  the stored hash of most shoppers. A spelling whose old hash is still unreleased counts as unknown, not as a second person.
- *Control totals* are compared under each way in which a till can count a void after midnight. One fixed way cannot work:
  the gateway books the void as a cancellation or as a refund, depending on whether the sale was released.

**Speed.** CPU seconds of a dry run on 2 cores, median of 5 alternating runs, at a load average of 50 to 100 on the machine.
Single runs vary by a quarter. Each file has 60,000 receipts and 480,000 lines; the POSLog file has a third of that.

| Input | Before | With rules cached | With a fast path for plain numbers |
|---|---|---|---|
| Plain CSV | 2.31, 2.28 | 2.30 | 2.29 |
| Square | 2.50, 2.61 | 2.84 | 2.58 |
| Square, 98% other stores | 0.58, 0.64 | 0.90 | 0.69 |
| Shopify | 2.52, 2.31 | 3.08 | 2.40 |
| POSLog | 3.66, 2.40 | 3.69 | 2.70 |
| JSON Lines | 0.82, 0.60 | 0.78 | 0.59 |

"Before" was measured beside each of the other columns. The last column also has several smaller changes, which I did not
measure singly. Without the cache, Square took 3.35 against 2.78. Shopify's peak memory rose from 186 to 204 MB.

**Respelled files.** Of 363 variants of the three formats and a mapping, none crashed. A damaged store value made its row
another store's with no sign of which, so the report now names those values. Amounts such as `1.8E+01` stay rejected, since a
spreadsheet may have rounded them.
