# How far versions jump after a restore

## Problem

If a store's gateway is lost together with the aggregators, nothing records its last version. Its successor must still number above it.
A restore promises [30,000 epochs](nested-epoch-margins.md) above the backup, and one more for each minute of the backup's age. Two cases pass that: a gateway that started more often, and a second restore within minutes whose first one no catalog records.

## Why both stay

The inputs are the backup, the catalog and the clock. For any epoch that a restore chooses, a history with more starts has the same inputs. Two restores of one backup in one minute have the same inputs too, and the second must be higher.
In one history a restore at time T is the first, and may choose any epoch E. In the other, a restore has preceded it, and its gateway has since reached E. Both have the same backup, catalog and T, and the second needs an epoch above E.

| Rule against it | Why it fails |
|---|---|
| An epoch for each second | Tried: the marked test passes. But versions must stay below 2^53, which allows 9 million epochs: one backup of 104 days, or 14 restores of backups a week old. And a gateway that starts more often than the seconds between the restores still passes it. |
| Grant a store at most one epoch a minute | Safety would rest on the aggregators' clocks, and a takeover after a restart would wait. |
| A record of each restore beside the backup | Not built. A restore only reads the backup, which may be a copy, so the two histories remain. |
| A larger or random margin | It moves the bound, and a random one is lower half of the time. |

In both cases the store has a new gateway, so its whole history is a `gateway_replaced` gap. A version can fall, but no figure is exact.
`cases.TestUnrecordedRestoreIsOutrankedWithinAMinute` shows the second case, and is expected to fail.
