# POSLog values that are not understood

**Problem.** Reading the ARTS schema against the importer gave four exact and wrong answers. A net total with VAT gave 24,000
for 20,000, and so did `TransactionTaxIncluded`. Three reprints that only a link marks gave 27,600 for 24,000. Two receipts whose
amounts had `Currency="SEK"` gave 51,000 for 24,000. In each, the reader took what it did not know for irrelevant.

| Option | Outcome |
|---|---|
| Read the four forms | Not enough: the next attribute or reason would be dropped too. |
| Reject every unknown element and attribute | Not built. A public Retalix sample has vendor extensions on every item, none of which changes an amount. |
| Reject unknown values where they can change an amount | Chosen: attributes of the amounts that are read, link reasons beside items, totals that name a tax when none was read, and contradictions between totals, flags and the mapping. `types` accepts a value by name. |

A net total that equals the lines now decides nothing about tax, and equal net and grand totals no longer state a tax of 0.
The Retalix sample writes `X:TransactionTaxIncluded`, and `CurrencyCode` on its totals, so both spellings are read.

`ignore` already meant "count the transaction, drop the link" for a reason, and "skip the transaction" for a type. Reusing
it for copies would have counted them, so they have the new target `reprint`.

**Prorated tax.** One tax for several categories was accepted if the file's receipts shared a rate that is a multiple of 0.5%.
A taxed and an untaxed item can imitate that, and control totals cannot see categories. The mapping now declares `tax_rate` or
`prorates_tax`. It is the highest rate, since only that one cannot be an average of others.

**Cost.** A return whose link has a vendor's own reason, and a tax-inclusive Shopify order of several categories, need one more
line in the mapping. No real file is known that has any of the four forms.
