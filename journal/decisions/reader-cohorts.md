# Cohort sums of the whole chain on every reader

## Problem

57% of the dashboard's panels read cohorts: the chain, regions, attribute values and store groups. Each node held those sums [for its own replica groups](group-sums.md), so a page asked every group.
Each scan also moved the sums to its own snapshots. In a storm at 24,000 stores, those moves took 9.9 of a page's 28.9 ms, and every replica found the same changes.

With [cuts](cuts.md), a shard changes at most four times a second, and one sealer sends each change to all nodes. The question was what to send, and how a node stays exact between cuts.

All figures are from a machine with a load average of 70 to 200 on 32 cores, one run each. CPU times are from profiles of this command, which has one node, 48 shards and 15 cuts of each in a storm:

```sh
go test ./internal/aggregator/query -run '^$' -bench Page -benchtime 9000x -drain-pages 3000 -only-cohorts \
  -stores 24000 -days 40 -baskets-per-store 1667 -returns 2 -chain-mix pages
```

Its storm has one hour of each store, and no backlog. 40 days have no earlier cells for most offsets, so a longer history costs the sealers more.

## Result

| | Measured | Goal |
|---|---|---|
| Reading a page's cohorts; in a storm, with the frames that it applies | 0.17 to 0.21; 0.31 ms | 0.2 ms |
| Allocations of those reads | Only at the first use of a selection or a list of columns | None |
| A storm's sections | 39 MB, and 11 after compression | Tens of MB |
| Applying them, on each node | 0.5 s | 1 s |
| Finding and encoding them, on all sealers together | 0.65 s | |
| Building the sums of the whole chain | 17.5 s of CPU before the last change to the packing, and 137 MB | As before |

The rest of such a page took about 0.6 ms: its rows, its left-out stores and its coverage. One page in 370 needed owners, for hours over four weeks or for a cohort that does not exist.

On six real nodes with 2,400 stores, a kill, a rolling restart and a Monday morning gave no wrong answer. No node loaded anything during the measured storms. A restarted node copied a peer's sums in 0.7 to 4.9 s. A build took 3 to 8, and up to 19 in the background.
The Monday's set-up, which sends three days at once, caused one load whose reason the log did not yet give. No cluster of 24,000 stores was run for this entry.

A week's backlog of a quarter of the stores drained in 12.7 s, with six nodes on four cores and no load of sums. Its set-up, in which all other stores send a week at once, is the worst case that we saw.
It took 65 s, and 44% of one node's CPU went to these sections, mostly to merging the same logged rows for each offset. On three cores at a load average of 150 it timed out after 3 minutes, since no cut was confirmed in time.
The chain's time moved by a week, so every node then loaded anyway. We did not compare that with the groups.

## Decisions

### One set of sums, and not one for each group

A read then costs the same for any number of groups. The price is that a reader cannot take one shard out again: after a missed frame it loads everything.
That made the copy from a peer necessary, and made every other cause of a load worth removing.

### A section names no reader's sums

Readers differ: one has yesterday's presets, one is loading, one has an older catalog. So a section has sources by offset and kind, days and not segments, and lists of stores and not cohorts.
Each reader maps it to its own shape, and checks that the section's scope includes that. A generation also has tomorrow's presets, so midnight changes nothing, and the next one loads after the storm.

If the stores of one row are in different cohorts of the reader, only those cohorts become invalid. A new store is ignored until its first change, since its sums are zero.

### Frames apply lazily, by source

| Option | Verdict |
|---|---|
| Copy rows on write | A frame touches about 200 rows of 37 kB. *Estimated* |
| Two copies, of which one is read | Twice the work and memory |
| Keep frames as a list that reads add | A chain-wide read would add every shard's rows. |
| Apply in place under the node's mutex | A pinned view would block it, or be wrong. |
| Append under the mutex. A read applies what its source lacks, and subtracts later frames. | Chosen. The rarely read sources get 250 ms of frames at once. |

The old groups locked each cohort and grain apart. One lock for each source is enough now that frames are few.

### The chain's time is a layer

A closed store's days are known only up to the chain's time, which changes each hour without a cut. Nearly every real chain has one.

| Option | Verdict |
|---|---|
| Decline while a selected store is closed | That is every chain-wide comparison of today. |
| The sealer stamps its own time | An idle shard sends no frame, and tokens with a scope have another time. |
| Send closed stores' hours, and pair them on the reader | A second implementation of the rules |
| The difference between `CopyAtTime` and the plain snapshot, loaded ahead | Chosen. It is the sealer's function on two copies of one snapshot. |

A frame invalidates the layers only if it changes a closed store's pair after its closed date, on a recent day. Our first rule was any change of a store with a closed date. A store that closes tomorrow would have met that in every storm.

Retention depends on time too, and replicas expire hours at different moments. Pairs are therefore formed at a time that follows from the cut: that of its median store.
While a query's retention differs from that, which lasts minutes a day, the reader declines only ranges with an unfinished pair on the boundary.

### Edits are patches

The first version loaded everything after any edit of a store's dates or closures, a new shard or a moved category. A large chain has one most days, and the old groups had followed them.
An edit seals no cut, so no frame need have its effect. Each shard's sums now carry a digest of its stores. Where that changes, a replica derives the old states again from the old catalog, and sends the difference.
Owners answer for that round trip. After a moved category, a department is read as its products until the next load.

### One build, and then its changes

Readers are at different cuts, so a build at the requested cuts could serve only one. A replica keeps a build for a minute, and sends each reader the changes from there, in either direction.
At first those came in one reply with the sums. That copied 137 MB for each reader, so they are two requests now.

## What each change gained

CPU for one storm:

| Change | Before | After |
|---|---|---|
| Values in chunks that never move, in place of tables that grow | Copies took 0.8 of the 1.4 s for applying two storms | Under 0.1 s a storm |
| The sealer reads the chain's time once in 250 ms, and samples 32 stores for the cut's | 0.29 s | Under 0.01 |
| Rows stay encoded until they are applied, with size codes in place of varints | Staging 0.34 s, applying 0.58 | Staging 0.03, applying 0.58 |
| Rows are sorted once, and not once for each cohort | 0.58 s | 0.47 to 0.58, within the noise |
| Frames have the offsets of the day after tomorrow only from 22:00, and sort small keys | Sealing 1.1 to 1.2 s | 0.65 |
| Packing gathers only the lanes and columns with sums | 34 s of the tests' CPU | 20 |

## Wrong guesses

- We blamed the sealer's reads of cells on a threshold in `addSlots`. Changing it gained nothing that the noise would show. A counter found one offset, 14, of a preset two days ahead, whose earlier day had no detail.
  On a day when tomorrow's presets have a new offset, that cost of about 0.45 s returns.
- We expected the varints to be the cost of staging. It was the fresh memory for the decoded rows.
- A greedy choice of cohorts took a small attribute value first, and then needed cohorts without series. The choice now prefers series.
- Hours were divided by calendar, as for owners, which left some chains with several time zones without cohorts. Calendars with equal labels on the query's days now count as one.
- A load that could wait ran on threads of a low priority, under the context of its first requester. In an upgrade test at a load average of 260, peers then missed heartbeats, and each cancelled request failed the build for all readers, again and again.
  We infer that starved threads held up the runtime. Such a load now sleeps between its tasks, and only the node's end cancels a build.

## Tests

`TestCohortsEqualTheOwners` compares whole answers with the owners' at the same cuts, through random releases, gaps, conflicts, unavailable stores, edits, missed frames and times, and with frames that arrive after the pin.
`TestCohortsServeThroughUsualEvents` requires that no usual event leaves a preset to the owners. We planted eight bugs, and those two caught five. The others needed tests of their own:
a patch between two frames, a store that returns to its region, and an unavailable store that the sums include.

## Left open

- A section is on the path of an ack, and nothing limits its logged changes. A sealer cannot tell that no reader will use it.
- A store that changes its cohorts leaves those to the owners until the next load. A patch could move its history instead.
- A frame that reads over 4 million sums, as in an import, makes every node load. Repeated loads back off to one a minute.
- A reader holds the replies of all groups while it adds them. At 16 groups and two years, that may be 2 GB. *Estimated*
- A peer's copy fits only if no category has been added since that peer's load.
- On a reader, half of applying a frame is cache misses in the tables, and a third is summing each row again for each of its cohorts.
