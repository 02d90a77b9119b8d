# Rounding percentages once

The API rounds to basis points and the page to tenths of a percent, so 33.849% became 3,385 and then 33.9%. One figure in twenty was off, including one that a test expected.

| Option | Verdict |
|---|---|
| Print two decimals | Correct, and harder to scan |
| Truncate in the API | It changes released values, and makes exports worse |
| A precision field in the query | An older aggregator refuses it, which breaks failover during an upgrade |
| Request the operands and divide in the page (chosen) | Up to four more columns for each comparison of a sum, and eight for a ratio |

The API's column still decides whether a figure exists, and the order of rows. Exports omit the operands. Bounds that differ from the value are still printed from basis points.
