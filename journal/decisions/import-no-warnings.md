# The readers reject instead of warning

## Problem

Model testers ran ordinary exports through 0.6.0, and got wrong figures on exact days:

| Input | Expected | Got |
|---|---|---|
| Negative receipts without `returns` | Sales 30,000, refunds 3,000 | 27,000 and 0; an import warned, a relay did not |
| A `Transaction Total` row on each receipt | 45,000 | 90,000 |
| Quantity -1 at a positive amount, under `negative_receipt` | 30,000 | 33,000 |
| A surcharge in `columns.discount` | 29,500 | 26,500 |
| A `Time Zone` column with another zone | Hour 6 | Hour 9, with a warning |
| Quantity `1.000` beside `10,00` | 30 units | 30,000, although the totals agreed |
| `currency: JPY` without `currency_decimals` | 40,000 | 2,020,000 |

Control totals catch the wrong amounts, but name no cause, and miss hours and units.

## Decision

A reader has no way to warn: `Source.Warnings` is deleted. The import's own warnings remain only where they explain why a day is not exact.
The one that stood beside an exact day, for units that 0.5.0 had misread in POSLog, is now an ordinary conflict.

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Signs | Each value of `returns` explains some signs, and the rest reject the receipt. | Accepting an exact reversal without the key: an even exchange has the same rows, and other gross sales. |
| Total rows | More labels; and a row without a listed category that sums the others, if over half of the file's receipts have one. | Rejecting every such row: two items of one price are common where categories are unmapped. |
| Surcharges | `line_discount_sign`, or `discount_sign` if the column shows that sign too. | `discount_sign` alone: a mapping with negative discount rows and a positive column would silently turn every discount into a surcharge. |
| Time zones | The stated zone must have the store's offset, or the mapping sets `time_zone`. The file stops, so a relay loses nothing. | Applying the column: an export can name the store's zone beside times in UTC, and Square's names are not IANA's. |
| Separators | Amounts and quantities prove their own. Amounts still prove the decimal reading of a quantity, which is the usual one. | |
| Exponents | Read if the mantissa reaches the last decimal. | Reading all: a spreadsheet saves 1234.56 as `1.23E+03`. |
| Currency | The chain file must state `currency_decimals` if the currency's usual count is not 2. Readers refuse major units under an older catalog without it. | Defaulting to the usual count: a chain fed by files has stored hundredths of a yen, and its next import would be 100 times smaller. |

The counts come from `golang.org/x/text/currency`, which has CLDR's and not ISO 4217's. A test lists the 23 national currencies for which ISO has 0 or 3. CLDR adds some, such as IDR,
whose tills post whole units, so asking is right there too.

## What remains

- One or two receipts of one item and a total row with an unknown label equal two items of one price. Only the totals show them.
- A watched file whose first value in `columns.discount` is a surcharge, under a mapping with neither sign key, reads it as a discount. The totals show it.
- The first receipts of a watched file are judged without later ones, so a chance sum of three unmapped rows there is rejected.
- No option was timed. The discount column costs one more pass over the file, up to the first row of each sign.
