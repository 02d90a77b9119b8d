# Export libraries and the gateway's memory

## Problem

Gateways share the one binary and have a target of 30 MB resident. They never export, but they pay for every package's initialization.

## Measurements

I first used excelize and parquet-go, after a small test program suggested that 2.7 and 1.2 MB were affordable. The real gateway then
started at 29 MB before its first sale. Resident memory of an idle gateway, three starts each, before the gateway did any trimming of its own:

| Build | Total | Anonymous | Binary |
|---|---|---|---|
| Both libraries | 28.9 to 29.3 MB | 7.3 to 7.7 MB | 41.7 MB |
| Own xlsx writer, parquet-go (chosen) | 25.6 to 25.8 MB | 5.1 to 5.3 MB | 39.7 MB |
| No xlsx and no Parquet | 23.3 MB | 5.0 to 5.1 MB | 31.2 MB |

`GODEBUG=inittrace=1` showed excelize allocating 1.3 MB at start, eight times the next package. parquet-go costs only pages of the executable, which
processes share and the kernel can evict, and Parquet is too intricate to write by hand. An export needs seven small XML parts of xlsx.

The own writer also streams. For a million rows it took 4.0 s and allocated 50 MB, against 7.7 s and 741 MB
(`go test ./internal/aggregator/export -run xxx -bench Write -benchtime 1x`; one run on a loaded machine). JSON took 0.10 s, Parquet 0.43 s and CSV 0.61 s.

The tests read the xlsx with excelize. I also converted one with LibreOffice, where a label `=1+1` stayed text in both xlsx and CSV. It has not been opened in Excel.

## Status and versions in CSV

Comment lines break most CSV readers, and 2,400 versions in one field would exceed a spreadsheet cell. So the metadata are extra records of the
same table, with empty measure columns. DuckDB reads the file without options and its column sums equal the total. The cost is that a pivot table shows one blank group unless it filters on `record`.

## Parquet without the library's writer

"Too intricate to write by hand" was wrong for a flat, write-only file, and "costs only shared pages" still showed in every gateway's resident size. The library's root package links
Brotli, LZ4, a geometry package, and its readers and reflection. Its Thrift types and run-length encoder are separate packages. With those, the pages take about 100 more lines
than the calls to the writer did.

| | Library's writer | Own pages |
|---|---|---|
| Binary | 43.7 MB | 37.8 MB |
| A million rows, raw; readable | 445; 819 ms | 181; 281 ms |
| File of 1,020,690 real rows | 12.0 MB | 9.1 MB |

The files lose the minimum and maximum of each column and the page index, so a reader cannot skip row groups by value. The Thrift type always writes a null count, which therefore must be right.
pyarrow and DuckDB read those rows as equal to the first release's file. The tests use the library's reader, DuckDB and pyarrow.

## Back to both libraries

The own xlsx writer escaped every `_x`, not only `_xHHHH_`, so pandas read the id `bags_xl` as `bags_x005F_xl`. The test had read the file with excelize, which undoes
that escape. The gateway's memory target has since risen to 64 MB, which removed the reason for both own writers.

A million rows of `BenchmarkWrite`, one process per run, medians of three alternating runs on three cores of a loaded machine. Peak resident memory includes 57 MB for the input.

| Format | Own writer | Library |
|---|---|---|
| Parquet, raw | 0.14 s, 76 MB | 0.35 s, 65 MB |
| Parquet, readable | 0.27 s, 143 MB | 0.71 s, 113 MB |
| xlsx, raw | 1.0 s, 57 MB | 3.3 s, 131 MB |
| xlsx, readable | 1.3 s, 101 MB | 7.2 s, 220 MB |

The binary grew from 38.6 to 47.2 MB, together with that period's other changes. Parquet has column statistics again.

excelize builds the whole archive in a buffer unless `SetZipWriter` redirects it. Its stream writer keeps 16 MB of a sheet in memory and the rest in a temporary file, and sends
nothing until the last row. So a large xlsx holds its bulk slot for that time, even if the client has left. Text of the form `_x0041_` must still be escaped for Excel, and pandas shows the escape.
