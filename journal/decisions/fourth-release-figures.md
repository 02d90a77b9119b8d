# Cost of the fourth release's fixes

Times are in ms. The figures are of commit `7f8b42d`, alternating with bba488e on an idle machine of 32 cores:
`storesum bench storm-hour --days 30 --fault kill --window 10s --check-every 10`, and `storesum bench gateway`.

| Measure | bba488e | With the fixes |
|---|---|---|
| Page median | 6.2, 6.0, 6.1 | 7.1, 6.9, 6.7 |
| Page p99 | 18.8, 14.0, 16.8 | 18.9, 16.0, 17.5 |
| Drain | 1,014, 923, 993 | 1,082, 992, 1,014 |
| A till's transaction, p99 | 1.32, 1.31, 1.41 | 1.36, 1.34, 1.46 |
| Bulk ingest, transactions a second | 210,600, 221,000, 180,400 | 141,800, 165,600, 158,500 |

By the medians, a page is 13% slower and bulk ingest 25%. That misses its target of 191,000 in all three runs; bba488e misses it in one.
