# An import took a repeated row for a discount

**Problem.** Under `columns.subtotal`, the items' excess over the subtotal is prorated as a basket discount. A row that
overlapping exports repeated inside a receipt therefore left every amount right and added its units. Daily totals have
no units, so the day was exact. `TestTrueTotalsGiveNoExactAndWrongDay` found it, and had to ignore Shopify's units.
`rejectEqualRows` doubted only receipts that repeat whole, and took a partial repeat as proof that the till writes
equal rows.

**Rule.** A receipt is rejected if its excess is at least the amount of a repeated item row, unless its distinct discount
rows sum to the excess. A receipt that needs its repeats to reach its subtotal proves that the till writes equal rows.
If over a tenth of a file's receipts do, or the mapping has `writes_equal_rows`, every row counts.

With units compared, the property test failed for 31 of 500 Shopify seeds before the rule, and for none after it.
The first version counted rows that `void_style: flagged_row` drops, and the unsigned returns of an exchange, as excess.
It so rejected valid receipts (`TestVoidedAndReturnedRowsAreNoExcessOverTheSubtotal`).

**Options that were not built.**
- Reject without the file's proof. That rejects each two-for-one offer of a till with a row for each scan
  (`TestTwoForOneBesideOtherEqualRows`).
- Take one receipt as proof, as `rejectEqualRows` does. One order with two equal lines would disable the rule for a
  whole export.
- Drop the repeat. That guesses, and loses the free unit of a real offer.

**What remains.** For a till that routinely writes equal rows, an overlap and a two-for-one offer give the same bytes and
the same totals (`TestOverlapOfATillWithEqualRowsAndSubtotalsKeepsItsUnits`). So does a repeated row with an amount of 0.
Only a unit count in the totals file could tell them apart.
