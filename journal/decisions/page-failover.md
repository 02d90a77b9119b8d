# The page's failover

## Problem

The page tried a second aggregator after 2 s of silence. A pause cost every open page 2 s, and any batch or download over 2 s was sent twice.

## Options

| Option | Result |
|---|---|
| A shorter fixed delay, or a percentile of past batches | Not built. A view's cost varies a hundredfold, so each expensive view would run on every aggregator. |
| Probe the silent aggregator, and the others only once that probe is overdue. Time probes in their callbacks. | Second batch after 100 ms, and 171 ms on a 20 ms link |
| Probe all at once. Time probes with a `PerformanceObserver`. (Chosen) | 59 ms and 82 ms |

The last two changes were not measured apart. I suspected the callbacks because the first probes return while the page renders, which a timer counts as round trip.

The probe is `OPTIONS /v1/batch` with the batch's header names, because browsers cache a preflight by URL. `/healthz` would have warmed the connection, and left the first
failover a preflight to pay. An aggregator of c96d0c9 refuses that probe's preflight. The refusal counts as a sign of life, so it should still work as a target; no test covers that.

## Measurements

`go test ./test/analyst -run xxx -bench Refresh -benchtime 10x`, with `STORESUM_TEST_BINARY` for c96d0c9. 2,400 stores, 15 days, plain HTTP. Three aggregators and Chromium, which rendered in software,
shared three cores of a loaded machine (load average 7 to 40). One run of ten refreshes each; median (maximum) in ms.

| Condition | c96d0c9: second batch sent | Frame with the answer | New: second batch sent | Frame with the answer | Batches; probes |
|---|---|---|---|---|---|
| Healthy | | 212 (262) | | 153 (223) | 1; 0.6 |
| Paused | 2,002 (2,010) | 2,138 (2,160) | 59 (88) | 190 (294) | 2; 3 |
| Killed | 21 (27) | 160 (204) | 27 (30) | 189 (208) | 2; 1 |
| Paused, 20 ms link | 2,002 (2,008) | 2,143 (2,160) | 82 (92) | 220 (256) | 2; 3 |
| Healthy, 300 ms link | | 427 (439) | | 411 (435) | 1; 2.1 |

The healthy rows differ by the machine's load: two other runs of the new page gave 170 and 196. Detection takes two round trips and 25 ms, so it exceeds 150 ms beyond a round trip of about 60 ms.
