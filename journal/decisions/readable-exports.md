# Readable exports

## Problem

An exported leaderboard had ids and cents, lacked 99 of 500 categories, had 65 CSV records for 24 stores, and pandas took the xlsx status line for the header.
Scripts depend on those layouts, so they stay.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Selecting it | Its own endpoint and command | `layout=`: during an upgrade an old node would ignore it and send cents |
| Where it is built | The aggregator, which has the names | The CLI and the page: two more implementations |
| Status in one clean table | A column in each row, the file name and a header | A comment or footer row breaks readers; a file name alone is lost in a refresh |
| Total row | None | It doubles every pivot table |
| Store versions | xlsx and Parquet metadata | CSV cannot have them and be one table; the raw CSV does |
| Absent members | Appended with empty figures, for the first dimension | Forcing `bounds`: it triples the columns, and lists every category for every store and day |
| A 0 that may be folded | Empty, unless a bound shows it exact or nothing was folded | Trusting the engine's nulls: a category with sales still had `refund_cents` 0 when its returns were in the day cell |
| Parquet amounts | DOUBLE | DECIMAL is exact, but pandas reads it as objects. The raw layout has exact cents. |
| URL parameters | The CLI's own flag set | A second parser; JSON in a parameter, which nobody can edit |
| Authentication of the URL | Basic, on that route only | A token in the URL ends up in workbooks and logs |

Amounts needed `currency_decimals` in the chain file. The importer already accepted yen, which the page divided by 100.

The first export from the demo sorted "(Folded)" to the top of the categories, and put nine bound columns between the five figures. Both now come last.

Checked with pandas (CSV, xlsx, Parquet), DuckDB (CSV, Parquet) and LibreOffice (xlsx, CSV). Headless LibreOffice ignores the byte order mark, and shows it in
the first header unless `--infilter` names UTF-8. The mark stays, for Excel. Excel and Power BI were not available.

## Speed

One aggregator of each release, 4 processors each, on the same 14 days of 2,400 stores (seed 77). Medians in ms of 15, 9 and 3 alternating runs, on a shared machine at
load averages of 55 to 175, so differences under about 20% are noise. A cell is first release / raw now / readable.

| Interface | By region | 16,800 rows | 1,020,690 rows |
|---|---|---|---|
| HTTP JSON | 2.0 / 2.1 | 9.7 / 11.6 | 492 / 511 |
| HTTP CSV | 3.2 / 3.3 / 3.1 | 24 / 10 / 15 | 971 / 476 / 828 |
| HTTP Parquet | 2.4 / 2.7 / 3.9 | 23 / 9.5 / 12 | 1,062 / 501 / 581 |
| HTTP xlsx | 12.5 / 8.4 / 10.6 | 156 / 40 / 58 | 8,126 / 2,477 / 3,019 |
| CLI table | 23 / 22 | 96 / 39 | 3,428 / 1,370 |
| CLI JSON | 26 / 24 | 66 / 41 | 1,264 / 1,018 |
| CLI CSV | 37 / 26 / 23 | 62 / 42 / 37 | 1,290 / 703 / 1,654 |
| CLI Parquet | 31 / 22 / 24 | 101 / 42 / 46 | 1,347 / 604 / 671 |
| CLI xlsx | 42 / 30 / 28 | 190 / 69 / 101 | 7,819 / 1,970 / 3,805 |

An earlier pass gave 17 / 14 for the middle JSON cell, and 7,925 / 1,710 for the large xlsx. It also found the one regression: every small CLI query was
5 to 18 ms slower than the first release ([startup.md](startup.md)).

| Change | Its own gain |
|---|---|
| CSV: each label is quoted once, and numbers are appended | 411 to 95 ms for a million rows (`BenchmarkWrite`) |
| xlsx: the same, with klauspost's deflate at level 3 (not measured apart) | 5.4 to 1.1 s; the file grew from 38 to 47 MB |
| Parquet: by column, not by row | 675 to 445 ms |
| Parquet: own pages ([export-libraries.md](export-libraries.md)) | 445 to 181 ms |
| Table without `fmt`, and output held in chunks (not measured apart) | 3,587 to 1,370 ms for the whole command |

Cell references in xlsx are optional and compress badly, but they stay, since some readers may need them.

## Coverage by row

One gap in 67 days marked all 244,851 rows `partial`, and a note counted other stores as incomplete than the page did. Each row's stores and days now follow from its labels, and the answer's causes
are applied to those. `Report status` keeps its meaning, because a released program may read it from any row; `Row status` is a new last column. The answer listed withholding stores without their
days, which would have marked every row of a range that includes today, so the engine now passes those days in memory. Hours have the status of their business day.
