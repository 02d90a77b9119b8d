# Checking the readers under faults

## Problem

Readers' cohorts and store image now answer most pages, and the fault checker had passed with them. But it sent no ranking, no `stores_of` and no comparison with last year, and ran only three aggregators that each held everything.
In one run, readers served 40% of its queries. A day lasts 0.5 s there, so the cohorts were usually loading.

## Options

| Option | Finds | Misses | Kept |
|---|---|---|---|
| Pages in the checker, against its model | Any wrong figure, whoever computes it | Columns that the model lacks; chains of over 9 stores | Yes: `--pages`, `--replicas`, `--aggregators` |
| One `ETag` must have one body, on all nodes | Any difference between a reader and owners, or between a long-running node and a restarted one. It needs no model. | Errors that all nodes share | Yes, in every profile |
| A build that repeats each batch on the owners, at the same cuts | The same, for every batch of any workload | Coverage, which both take from one status | No. It was a Go overlay of `runWithRetries`, and needs a switch in the product. |

A ranking is compared with the same page's result of all stores, which the model checks. So the model needs no order of its own.
With `--pages`, readers serve about half of the queries, in equal parts from the cohorts and the image.

## What it found

| Fault | Found by | Cause |
|---|---|---|
| A stale chain file moved a store back to its earlier region, with no refusal. 0.6.0 does too. | The first run that moved a store | The three-way comparison replaced the region's id by its zeroed index. |
| Two answers had one tag, before and after the earlier range left the hourly retention. | Nodes whose clocks differed by 60 days | The tag hashed the time only while a range was near the limit. |
| The cohorts listed a row of nulls that owners did not. | The repeating build: 2 of 8,250 batches. Then the tags. | Unlisted columns of a wide vector are undefined, and made a lane count as occupied. |

No figure of a reader differed from the owners' in about 150,000 repeated batches. About 115 differences of left-out stores were bugs of the repeating build, and ended with their fixes.

Wrong guesses:

- The first `--pages` run reported comparisons with last year as wrong. A clock 60 days fast had rightly put them beyond the retention, which the model lacks. The profile now retains 500 days.
- Three runs meant to expire hours expired none: storage reads the system clock, and their manual clocks were ahead of it. No short run has a checkpoint either, so the repeating build made one every 4 s.
- Replicas expire a day at their own times, so equal tags can have a result on one node and `expired` on another. That is left as it is.

## Runs

All were on 4 cores of a loaded machine. † marks the repeating build.

| Seed | Replicas, aggregators | Flags | Faults | Result |
|---|---|---|---|---|
| 9101, 9102† | 3, 3 | | 103, 100 | Passed, before this change |
| 9103† | 3, 5 | `--pages` | 108 | Failed: the first two faults, and the model's retention |
| 9104† | 5, 5 | `--pages` | 153 | Passed; the build logged the third fault |
| 9105† | 3, 6 | `--pages` | 154 | Passed |
| 9106†, 9107† | 3, 3 | `--pages`, every query with several categories | 54, 66 | Failed on the third fault; passed with its fix |
| 9108† | 5, 7 | `--pages` | 266 | Passed. The build logged false differences, through a bug of its own. |
| 9109† | 3, 4 | `--pages --repair` | 149 | Passed |
| 9110† | 5, 5 | `--pages --sites --pair` | 111 | Passed |
| 9111† | 3, 5 | `--pages --slow-nodes` | 118 | Passed |
| 9112 | 5, 6 | | Not counted | No verdict: the check of its 340 days was stopped after 9 minutes. |
| 9113 | 3, 6 | `--pages` | 163 | Passed, at df9f6e16 |
| 9114† | 5, 6 | `--pages` | 154 | Passed, at df9f6e16 |
| 9115 | 3, 3 | | 152 | Passed, at df9f6e16 |
| 9116 | 3, 5 | `--pages` | 86 | Passed, with the admission of backlogs by their cuts' lag |

A throwaway recorder also ran the dashboard's real pages on 6 to 24 real gateways, with kills, pauses and empty disks, and an edit of the chain every few seconds.

| Checked | Result |
|---|---|
| The same data under the engine before cuts, and under this one | 2,000 of 2,000 pages equal |
| Data of 0.6.0, on pages without categories, whose rule for weeks has changed | 352 of 352 pages equal |
| Feeds of 0.6.0 and of this release, against queries | Equal |
| Requests after `revoke-token` had returned | About 23,000, all 401 |
| A region token's tags and bodies, while only other stores advance | Unchanged |
| One to three of six aggregators killed or paused | Exactly the stores without a quorum were `unavailable`, and no 304 hid them. A page took up to 47 ms with every quorum, and 254 ms without one. |
