# Import speed

**Problem.** The first release was tuned on one clean CSV file. I wrote one simulated week (120,060 baskets, 1.13M lines) in
other spellings. POSLog was the worst at 13 MB/s, then a CSV file with a time on each row.

Dry runs with `GOMAXPROCS=4`, both binaries at once, on a machine with a load average near 55 on 32 cores. Two runs each:

| Input | Wall s, before | After | CPU s, before | After | Peak MB, before | After |
|---|---|---|---|---|---|---|
| POSLog, 376 MB | 27.0, 26.0 | 12.8, 13.0 | 28.9, 28.1 | 33.2, 34.1 | 279, 282 | 286, 283 |
| CSV with US times on each row, `$`, float ids and line numbers | 15.2, 15.2 | 8.9, 10.0 | 17.9, 17.2 | 12.3, 13.0 | 909, 955 | 489, 537 |
| CSV with semicolons and `3,49 €` | 8.7, 8.3 | 6.6, 6.7 | 10.4, 9.6 | 10.1, 9.3 | 561, 544 | 409, 448 |
| Clean CSV | 6.6, 6.7 | 5.3, 5.5 | 7.9, 7.8 | 8.2, 8.3 | 479, 483 | 425, 433 |
| JSON Lines | 2.8, 2.7 | 2.6, 2.6 | 3.0, 3.1 | 3.9, 3.8 | 274, 272 | 262, 261 |

A 10-row file went from 18 to 25 ms; I did not find the cause. Into a running gateway, one run each: the US file took 13.2 s
and now 9.6 s, and 400 days of 200 baskets took 4.9 s and still do, with 400 day closes. The gateway's peak for the US file rose
from 110 to 186 MB. A batch now holds a whole day, which is the likely cause, but the gateway changed too.

Each step, from single runs before and after it. The load fell between them, and the clean file, which neither step targets,
went from 4.9 to 3.8 s:

- **Decoding POSLog transactions concurrently:** 30.6 to 10.6 s. Half of the time was `encoding/xml`'s tokenizer, so a faster
  lexer could gain a factor of two at most; I did not try one. A splitter cuts out each `<Transaction>`, and the standard decoder
  still checks every byte. It gains nothing on one core.
- **No regular expression for times, currency marks and `.0` ids:** 18.5 to 7.3 s on the US file, measured together. The semicolon
  file, which gains mostly from the currency marks, went from 9.7 to 4.4 s.

The table is slower than these steps because it was measured under more load, and after the gateway dropped its hand-written
JSON scanner. The importer validates with that parser, which is now 70% of reading JSON Lines.
