# Figures before the corrected benchmark

These were published with 0.6.0. They had equal versions, no TLS for analysts, 1,000 views and cheaper reconnects, so they are not comparable with [later ones](corrected-benchmark.md).

## 24,000 stores

The main target, 1,000 pages a second through the storm and a kill with none refused and a p99 of 100, is missed. **The highest rate that held in three runs is 759.**

The runs are `storesum bench storm-hour --preset large --days 100 --fault kill --rate RATE` on a virtual machine of 32 cores that ran nothing else, with `--check-every 100` in series A and 1000 in the others.
No checked answer was wrong. The rows of one series alternated. Series A had a busier host: its cores waited 86 to 663 s a round, against 11 to 136 in B. The history of c5e1586 has 0.7% more cells.

| Series | Build | `RATE` | Pages offered a second | Page p99 | Refused | Release to visible, p99 (target 2,000) | Drain, s (10) | Go memory, GB |
|---|---|---|---|---|---|---|---|---|
| A | c5e1586 | 514 | 76 | 517, 232, 287 | 0 | 2,542, 1,641, 1,271 | 3.2, 2.3, 3.1 | 2.0 to 2.1 |
| B | `2e44e0ba` | 3,900 | 612 | 54, 65, 67 | 0 | 1,578, 1,576, 1,920 | 4.1, 4.1, 5.0 | 4.3 to 5.2 |
| B | | 4,900 | 759 | 78, 62, 57 | 0 | 2,003, 1,851, 1,938 | 4.3, 4.3, 4.2 | 4.1 to 4.9 |
| A | | 5,800 | 898 | 259, 375, 277 | 0, 104, 47 | 1,931, 2,194, 2,127 | 7.9, 7.8, 6.8 | 5.2 to 5.4 |
| A | | 6,470 | 1,000 | Refused, 547, refused | 1,566, 177, 595 | 2,096, 2,150, 2,109 | 6.7, 7.1, 5.9 | 5.3 to 5.5 |
| C | `068eaa0d` | 6,400 | 992 | 110, 92, 122 | 0 | 1,943, 1,852, 1,998 | 6.4, 5.4, 6.6 | 5.4 |
| D | `35c90a62` | 4,900 | 759 | 233, 54, 146, 52 | 0 | | 4.1, 4.1, 4.2, 4.2 | |
| D | `f0f84a76` | 4,900 | 759 | 131, 57, 77, 61 | 0 | | 4.2, 4.2, 4.5, 4.2 | |

In [series D](cost-of-the-fixes-of-0.6.0.md), each build missed the p99 in its first run, which had just written the history, and `35c90a62` in its third. The empty fields were not kept. An earlier commit of 0.6.0 had a worst p99 of 212.
The earlier commit of series C never alternated with `2e44e0ba`, so their difference may be the host's or the code's.
The limit is CPU time. Near 1,000, the killed node's two peers use 3.4 to 3.7 of their 4 cores throughout the drain, and a page costs the cluster about 11 ms, against a roofline of 1.7. No function has 7% of that ([profiles](page-path.md)).
The journal has [each phase beside its limit](where-the-storm-spends-its-time.md).

These are single runs of `2e44e0ba` in series A:

| Further flags | Target | Result |
|---|---|---|
| `--offline-stores 23000 --rate 514` | p99 100; drain 30 s | Met: 53; 13.0 s |
| `--mix managers --rate 32500` | 5,000 pages a second at a p99 of 50 | Missed: 4,396 answered a second, and 13,336 requests refused. The generator was also 254 late at p99. |

## On virtual machines

Each aggregator has its own machine of 4 cores and 16 GiB, on shared hosts and behind a tunnel with a round trip of 2 ms or more. The runs are [`storesum bench storm-hour drive`](../../bench/README.md#on-several-machines),
at commit `0a6ba157` or shortly before it, and no earlier release alternated with them. No storm refused a page, and no checked answer was wrong. Every target here is missed; the [journal](group-sums-on-vms.md) has each run and the causes.

| Case | Measure | Target | Runs |
|---|---|---|---|
| 24,000 stores, 100 days, 6 aggregators, kill | Page p99 at 306 a second | 100 | 138, 194, 195 |
| | At 78 a second | | 462 |
| 2,400 stores, 270 days, 3 aggregators, `--rate 214` | Page p99 with a kill; a pause | 25 | 27, 64, 46; 52, 64 |
| | With a kill and `--mix explore` | 100 | 96, 149, 108 |
| 24,000 stores, no storm, 2,300 pages offered a second | Pages answered by 6 aggregators | | 1,460, 1,311, 1,377 |
| | By 12 | 1.8 times | 1,379, 1,415, 1,486 |
