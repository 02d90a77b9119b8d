# One budget for all overlays

## Problem

Forty of 1,024 stores replayed 100 days of 400 categories through real gateways. After 20 s of idle time the aggregator's live heap had grown by 478 kB a store-day, and no base had been built.
The cells take about 4 kB. Every replica of a shard does the same at once, so a pilot that imports two years could end all three.

There were two causes:

- At a column's ninth entry, `liveStores.appendRow` reserved room for every store of the shard. That suits today in a storm, and no past day.
- `needsNewBase` weighed only read time. A period that ten stores have loaded is quick to read, and so was never rebuilt.

## Options

| Option | Result |
|---|---|
| Grow geometrically on past days only | Not built. It needs the day's age in the write path, and a week's backlog is neither case. |
| Cap each growth at four times the length, on any day | Chosen. A storm's column of about 50 entries takes one more copy, about 17 MB in 1 GB of allocation (calculated). |
| Rebuild a quiet period whose overlay is larger than its base | Chosen. A build costs in proportion to the base, so the total work stays linear, as in a tiered LSM tree. |
| Only delay backlog pushes while the budget is full | Not a bound. A replica also joins what its peers forward, and a node with less memory than theirs would overflow. |
| Delay the publication | Rejected: read barriers wait for it. |
| Past the budget, reset the period that is being changed | Rejected: that is usually today's, which every page reads, while others hold the bytes. |
| Past the budget, reset the node's largest overlay | Chosen. The cells and the change log stay the same, so groups remain valid, and only reads of that period wait. |

With the three chosen rules, the same load leaves 15 kB a store-day after 28 builds (one run, loaded machine). I did not measure the growth cap alone on processes.
In `TestOverlayBytesAreThoseOfTheHeapAndFollowTheChanges`, the count is within 0.9 to 1.5 times the heap that dropping the overlays frees. It errs upward, since a pending row is counted in both of its lists.

Maintenance also waited 250 ms between passes of at most four builds. A pass that has released heap is now followed at once.

## What remains

- The change log is not in the budget. It lasts until the groups have followed it: 250 ms to 2 s, or the build of a group.
- When many stores each load many periods, the budget is spread thin, and each build of a full base releases little. A load in order of days, or of shards, avoids that. It has not been measured at 742 days.
