# Figures of the second release

These are of c96d0c9. [Performance](../../docs/internals/performance.md) has the current ones.

The main target, a page p99 of 25 ms through the storm and a fault, is missed: it is about 220 ms on virtual machines.
[bench/README.md](../../bench/README.md) defines each workload and figure. Earlier runs are in the [journal](first-release-figures.md).

Each figure is the median of three runs, with their range, in ms unless marked. The code is commit `4db479f`; rows marked † are of commits shortly before it.
Unless a row says otherwise, there are 2,400 stores, 400 days, 3 aggregators of 4 cores, and 200 queries (33 pages) a second. No run had a wrong answer.
The oracle checked every 10th to 300th, and all were checked for falling versions.

| Setting | Hardware |
|---|---|
| Local | One AMD EPYC guest with 32 cores and 125 GB. The replicas share a disk and a page cache. Runs alternate with the first release. |
| VMs | AMD EPYC guests with 16 GiB, less than their 22 GB history. Processors differ by up to 2 times. The network is a tunnel with a 2.5 ms round trip, which uses CPU. |

`S` stands for `storesum bench storm-hour --seed 11`. On VMs it is [`drive`](../../bench/README.md#on-several-machines), and each storm starts from a fresh history with `--warm-up 20s` (5 s at 24,000 stores).

| Measure | Method | Target | Now | First release |
|---|---|---|---|---|
| Page p99, kill | VMs | 25 | 219 (172–229), none refused | Half refused |
| Page p99, pause | VMs | 25 | 233 (204–262), none refused | |
| Page p99 during the drain: kill; pause | VMs | 50 | 366 (357–648); 375 (240–1,959) | |
| Page median, kill | VMs | | 19 (17–21) | Refused |
| Release to visible, p99: kill; pause | VMs | 500 | 1,156 (1,065–1,368); 1,116 (1,072–1,153) | 2,457 (1,544–4,272) |
| Drain: kill; pause | VMs | | 1,801 (1,750–1,828); 2,189 (1,967–16,206) | 3,816 (2,544–4,419) |
| Category panel against last week: 7, 28, 91, 364 days | Idle VMs, median of 21 requests | 15 | 13, 13, 15, 19 | |
| Page p99 at 195, 360 and 510 pages/s | VMs, `--scenario steady`, one run | 50 at 500 | 42, 55, 65 | |
| Default page; unchanged refresh | VMs | 30 kB; 1 kB | 13.3 kB; no body | |
| Page p99, kill | `S --fault kill` | 25 | 98 (82–106) | Half refused |
| Release to visible, p99, kill | The same | 500 | 625 (573–781) | 1,671 (1,485–1,868) |
| Restart to ready | The same | | 946 (846–1,849) | 1,851 (843–1,855) |
| Go runtime memory | The same | | 5.3 GB (5.1–5.3) | 1.2 GB |
| Disk per folded cell | The same | | 6.20 B | 6.22 B |
| Q1 to Q5, p99 | `S --mix queries --window 10s` | | 31 (30–34) | 12 (12–13) |
| Release to visible, p99 | The same | 250 | 355 (336–367) | 503 (479–515) |
| Drain, ingest alone | `S --rate 0 --window 2s` | 330 | 433 (362–462) | 592 (582–653) |
| Storm CPU per replica | The same | 0.9 s | 1.44 s (1.38–1.53) | 1.75 s (1.73–1.95) |
| 24,000 stores, 6 aggregators, 2,000 queries/s: refused; drain | VMs, `--preset large --days 30 --window 10s` | None; 3 s | 57% (55–57); 4.5 s (4.5–6.0) | |
| The same on 3 aggregators, 500 queries/s: drain | One run | 10 s | Not drained when stopped after 30 s | |
| 24,000 stores, no storm, 325 pages/s, p99: 6; 12 aggregators | VMs, one run | | 132; 118 | |
| The same at 750 pages/s, answered: 6; 12 aggregators | VMs, one run | 1.8 times | 622; all | |
| Answered at 2 and 5 times capacity, of the closed-loop rate † | `BenchmarkCapacity` in `stormbench` | 90% | 114% (100–118); 116% (83–122) | |
| Refusal p99 at those rates † | The same | 50 | 11 (10–12); 18 (15–75) | |
| Till p99 at ten times the usual store, worst case: day close; hourly run † | `BenchmarkTillsDuringDayClose` in `gateway`, 8-core VMs | 50 | 11 (6–20); 56 (40–63) | |
| Gateway transactions/s in batches † | `storesum bench gateway` | | 191,000 (189,000–231,000) | 277,000 (250,000–286,000) |
| Gateway: one transaction, p99; resident memory † | The same | | 1.2; 36 MB | 1.3; 37 MB |

After a restart, a VM builds its [rollups](rollups.md) for about a minute, and its peers answer meanwhile.

## Measured again beside the next release

On VMs, with `--rate 200`, in the same hours as commit `0b9e55e`. With `--mix explore`, three pages in four failed in both runs with a kill, and four in five with a pause.

| Measure | Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Page p99 | Kill | 233 | 78 | 129 |
| | Pause | 173 | 117 | 201 |
| Page p99 during the drain | Kill | 353 | 972 | 219 |
| | Pause | 487 | 249 | 361 |
| Page median | Kill | 17 | 15 | 16 |
| Release to visible, p99 | Kill | 1,226 | 786 | 793 |
| | Pause | 1,050 | 893 | 1,194 |
| Drain | Kill | 1,679 | 1,389 | 1,110 |
| | Pause | 2,456 | 3,606 | 2,050 |
| Anonymous memory, GB | Kill | 5.2 | 5.1 | 5.1 |

## Where a page's time goes

On VMs with a kill, in ms. The tail is pages that arrive during the drain, which bring the rollups up to date before they read them.

| | Network and client | Queue | Barrier | Scan | Encoding |
|---|---|---|---|---|---|
| Mean | 7.5 | 0.1 | 8.0 | 13.3 | 1.2 |
| Slowest 1% | 25 | 2 | 106 | 143 | 3 |

## Side by side with ClickHouse

`bench/clickhouse/run.sh DIRECTORY`: 872M dense cells and 4 cores for each copy, while tests ran on the same machine. A is exactly-once; B has rollups and is not.

| | storesum | A | B | Ratio | Target |
|---|---|---|---|---|---|
| Page, median | 7.9 (7.3–8.5) | | 41 | 5.2 | 5 |
| Page, p99 | 22 (17–31) | | 104 | 4.7 | 5 |
| Q1, Q2, Q3, Q4, Q5 | 3.7, 12.8, 9.4, 6.9, 5.8 | | 10.8, 17.1, 12.2, 13.5, 18.8 | 1.3 to 3.3 | 3.3 to 7.2 |
| Q6 | 424 (403–427) | 15,692 | 207 | 37 over A | 56 |
| Drain | 584 (563–894) | 934 | 3,993 | 1.6 over A | 2 |
| Live ack p99 | 42 (37–175) | 88 | 460 | 2.1 over A | 2 |
| Disk per cell, bytes | 3.77 | 3.82 | 5.80 | | |

## Closed days and categories

`storesum bench day-close` runs 4 stores for 35 days on real processes. All 1,260 closed store-days equalled the tills. With `--very-late-share 0.0002`, all were
complete, and 837 were in `posted_late`: at 16,700 baskets, every day.

| Baskets a day | Sales with their category by hour, at 85%, 30% and 10% identified | By day | Linked refunds, by day |
|---|---|---|---|
| 16,700 | 83.6%, 61.6%, 21.5% | 99.4%, 97.6%, 91.5% | 99.5%, 97.6%, 90.7% |
| 3,000 | 38.6%, 7.6%, 0.1% | 95.0%, 85.9%, 57.6% | 93.7%, 81.4%, 2.6% |
| 1,000 | 7.9%, 0.2%, 0% | 85.8%, 58.5%, 15.6% | 81.2%, 1.4%, 0% |
