# The currency of an import

**Problem.** One store imported 4,794.00 under `currency: USD` and another under `currency: CAD`. The chain's total was
9,588.00, exact and without a warning. An import sees one store, so only the chain file can show the difference.

If the chain file has `currency`, a mapping with another is refused, and a receipt with another is rejected. The question was
what a named currency means in a chain without the key, as every existing chain is.

| Option | Outcome |
|---|---|
| A default currency | Rejected: it is wrong for most chains, and would reject their receipts. |
| Refuse the import | Rejected. Every Square export has `$` and every Shopify export a currency column, so working nightly imports would stop recording at the upgrade. |
| Gateways report their currency, and queries compare them | Not built. It changes the summary's and the aggregator's formats, for chains that one line would fix. |
| Record, warn, and refuse the evidence | Chosen. Nothing stops, each import names the line to add, and the days stay `unverified`, so every answer that sums them is flagged. |

The gateway keeps each such day with its currency. Totals that are sent later without their files do not verify it, and neither
does a chain file that names another currency. Refusing the import instead was tried once more for 0.6.0, and undone for the reason above.

**Not solved.** Amounts that name no currency cannot be checked.
