# A Monday morning and four bursts in the storm benchmark

## Problem

The system was tuned to one storm: an hour's release and nine hours of backlog, under pages that are never polled. Throwaway scripts had found refusals in a day close, a recall, a week's backlog and a rolling restart, but they checked few answers and ran at a quarter of the size.
The generator had also never offered more than about 1,500 pages a second to real nodes, against a goal of 5,000.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| One mechanism | A scenario is a row of a table: which versions the stores release, who is offline, whether there are viewers, and one optional event. | A script for each. |
| Reaching a day's or a week's end | The stores send the hours between the history and the storm, 86 for a week's end. Every scenario then uses one history and one chain file. That takes 76 s, and the nodes' sums 113 s more. | Another history, or another `week_start`: each needs its own sums, and `prepare` again on every machine. |
| Five time zones close at once | One release of five night hours, which includes each zone's midnight. | One zone's close has 2 of the 9 live regions. A close at 06:05, as gateways do it, needs a third state of a day in the oracle. |
| Weekly cells | A real fold of seven days for each size class: 616 to 647 cells, against 178 to 396 whole-day cells. They belong to every week that ends after the history. | A fold of each store's own week: 4^7 combinations for each class. |
| The rule of 0.6.0 for weeks | The oracle accepts both rules for another build, and only today's for its own. | Detection: the nodes of a build without a tag report no version. |
| Districts | Lists of 8 to 15 stores. | An attribute, which changes the chain file and so the sums. |
| Time to full speed | From outside: no pending sums, and 15 pages at 1.5 times their earlier median. It works for 0.6.0, and for nodes that an operator restarts. | `/readyz`, which 0.6.0 passes long before. |
| The change feed | It reads from the start of the history. | A feed that has caught up: it would first have to read 2.4 million store-days in every run. |

Two of these make a close harder than a real one. The chain's date changes during the storm, and not six hours before it. And for a moment, the first stores are five hours ahead of the median, which counts as a wrong clock. **We have not separated either cost.**

## The figures

`storesum bench storm-hour --preset large --days 100 --rate 2100`, with `--scenario NAME` or `--fault slow-fsync`. That is 324 pages a second, a third of what these nodes hold in the ordinary storm; the Monday morning has its own load.
The nodes are those of 8e130669, before reads by cuts: six of 4 cores, on one idle machine of 32 (AMD EPYC). **Each column is one run.** No answer was wrong.

| | Day close | Recall | Slow fsync | Rolling restart | Monday morning |
|---|---|---|---|---|---|
| Cells in the storm, millions | 7.9 | 2.5 | 2.3 | 1.1 | 23.6 |
| Refused | 0 | 0 | 0 | 0 | **408,210; 89% of the pages** |
| Page: median; p99, ms (target 100) | 9.6; **104** | 8.3; 54 | 8.3; 61 | 7.4; 37 | Refused |
| The p99 during the drain | 172 | 76 | 124 | 82 | Refused |
| Release to visible, p99, s (target 2; 1.5 with a slow fsync) | **6.3** | **4.4** | 1.3 | 0.9 | **64** |
| Drain, s | 6.4 | 4.4 | 2.1 | 0.9 | **82** |
| Its limit, s | 0.2 | 0.06 | 0.06 | 0.04 | 0.9 |
| Live stores acked, s: half; 90%; the last | 2.5; 5.3; 6.4 | 1.6; 3.5; 4.4 | 0.6; 1.0; 1.3 | 0.4; 0.8; 0.9 | 38; 57; 65 |
| Returning stores acked, s | | | 1.4; 1.9; 2.1 | | 67; 77; 82 |
| A node's busy cores: before the storm; in it | 0.9; 3.5 | 0.8; 3.2 | 0.9; 2.7 | 0.9; 3.0 | 2.3; 3.9 |
| Slowest 1%, ms: queue; barrier; scan | 41; 14; 93 | 1; 7; 58 | 3; 15; 67 | 1; 8; 48 | 3,922; 13; 2,331 |
| Go memory, GB | 5.5 | 5.9 | 3.4 | 2.7 | 6.9 |

The limit is an estimate: 0.6 µs a cell, from 170 µs for a backlog of 280 cells on three replicas, and at least 40 µs a release, on the surviving cores. It leaves out the sums and the pages.
The shares below are from one node's profile of the storm's first 5 s. A sample can be in several.

- **The nodes compute in every burst,** on 2.7 to 3.9 of their 4 cores, and evenly. The tail after the 90% is 6% to 20% of the drain. So each needs less work.
- **Day close:** 28% is in `Group.NewView`, nearly all in finding the changes since the group's sums, and 16% in ingest. Of the 65 slowest pages, 53 were sent in the first 2 s.
- **Recall:** 19% is in `applyMoves`, and 19% in ingest.
- **Rolling restart:** none is refused, but a node takes **37, 32, 29, 30, 27 and 28 s** to full speed (target 10). All but 0.3 to 4.4 s of that is before `/readyz`. The whole takes 3 minutes, and the nodes shed 5,215 handshakes.
- **A week's backlog has no run at this size.** With 2,400 stores on three nodes that shared 4 cores of a loaded machine, at 54 pages a second, 3.5 million cells drained in 5.3 s. 3 pages were refused, and the p99 was 2.1 s.

### The Monday morning

Before the storm, 3,275 requests a second take 4.4 ms of CPU time each, or 2.3 cores of each node. Once a zone is killed, the other four nodes need 3.4 cores each for that alone. Then the storm changes every open page, so polls that were a 304 become scans.

| Role | Requests | Refused |
|---|---|---|
| Store managers | 305,245 | 89% |
| District managers | 31,407 | 89% |
| Analysts | 28,678 | 89% |
| Suppliers | 9,079 | 89% |
| Wallboards | 72,621 | 90% |
| Custom ranges of over a quarter | 11,329 | 90% |

- **It does not recover.** A minute after the drain, over half of the dashboards had no current answer. A refused page is requested again in 5 s, and still needs its scan.
- Half of the profile is in scans: 35% in `Scanner.addCells` and 28% in `scanLaterDays`, which read cells and not sums.
- One store's pages are refused as often as two years of the chain.
- Most extracts and pages of the feed were refused too. The slowest extract took 42 s.
- The host withheld 444 core-seconds during this run's 548 s, which is 2.5%.

## The generator

Against a stub on one core, with the generator on three cores of a loaded machine, over 10 s. One reply in ten has 69 kB.

| Connections | Pages a second | Other replies, kB | CPU time a page, ms | Send delay p99, ms | Kept, kB a page |
|---|---|---|---|---|---|
| Opened on demand | 2,500 | 22 | 1.3, 1.4 | 314, 1,173; most pages time out | |
| Opened on demand | 5,000 | 22 | 0.7, 0.6 | 2,629, 257; most pages time out | |
| Opened beforehand | 2,500 | 22 | 0.33 | 1.4 | 32 |
| Opened beforehand | 5,000 | 22 | 0.27, 0.30 | 10.6, 1.7 | 33 |
| Opened beforehand | 5,000 | 69 | 0.32 | 1.9 | 77 |

I expected to have to encode the requests beforehand. That is 16% of 0.3 ms, and 5,000 pages take 1.5 cores, so it stays.
The fault was the connections: each request that finds none idle starts a TLS handshake, which delays the replies, so that more requests find none. The stub's RSA key and single core exaggerate that, but a stall of 50 ms would start 250 handshakes at real nodes too.
The clients now open connections for 250 ms of pages before the warm-up. A longer stall can still start that loop.

A window of 110,000 pages keeps 3.6 GB, or 8.5 GB with whole version lists (computed). Decoding ran with the window's `GOGC` of 400, which allowed five times that, and now has the default.
62,000 answers took 13 s to decode, 23 s for their totals, and about 50 s for the 622 full checks.

## What is not covered

- Events, the dashboard's slower polls, a connection for each viewer, and tokens with a scope.
- An extract's versions and rows: only its total sales are checked.
- Units and unit prices, which the oracle does not predict. An order by one of them made it panic.
- The generator at 5,000 pages a second against real nodes, beside the stores' processes.
