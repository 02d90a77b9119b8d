# A replay changes no settled day

**Problem.** The balance releases the difference between the log and the adopted cells, as if the replayed log were the lost one. It is not: the replay has a part of the history, another order and today's catalog.
So one clean takeover [counted resolved rejections](../bugs/takeover-counts-resolved-rejections.md) and [moved or deleted refunds](../bugs/takeover-links-refunds-by-a-new-window.md) on exact days.

**Rule.** Lanes prove a day only if their replay repeats its verdicts. It has three parts, by who can know of a difference.

| Who knows | Rule |
|---|---|
| The lost gateway, of an input that it can share | It shares the input. The edits of the correction window join the [verdicts in the outboxes](outboxes-keep-verdicts.md), and a refund of a day with lanes has the window of its own time. |
| The lost gateway, of a verdict that it cannot share | It marks the day `OUTSIDE_LANES`: for a rejection that depends on the log or the catalog, and for [a lane that is not expected](../bugs/takeover-loses-an-unexpected-lane.md). |
| Only the successor | A *settled* day was exact and before `revisable_since`, so its cells have every replayed line. If the whole log differs from them, the day is flagged and marked, and keeps its refunds until it has control totals. |

The third part needs no list of causes. It also covers 0.5.0, which has shared and marked nothing, and a refund that arrived after its sale's deletion.
It cannot replace the others: on a day of the correction window, a difference is what a lost transaction looks like.

| Option | Result |
|---|---|
| Freeze the settled days, without a flag | A lane that was offline can bring a new sale of such a day, which would vanish. A refund of an open day would still move off its sale's day, and count twice. Not built. |
| Link by the window in each line's confirmation | The log has no field for it, a void's effect is derived from several lines, and an uncertain clock lengthens that window. It also misses a raised window, which reaches sales that were deleted. Not built. |
| Mark every day at an edit of the window | A takeover in the next window would need the totals of each day, and would then move the refunds. Not built. |
| Share each resolved rejection as a hash | About 200 fit, and the version that ends the gap can leave before an outbox has the hash. So the mark is needed anyway. |
| Mark at the resolution, not at the rejection | Totals, a correction, an eviction and a clearing also end an entry. The rejection is one place, and already makes a version. |

**Costs.** After a takeover, a day of the window with such a rejection needs control totals, and keeps the earlier days of the window unverified until then. If the replay saves the rejected line, no totals agree, and the day stays flagged with that amount.
A store with lanes applies an edit of the window only to refunds that are dated after it. The outboxes keep the last 8 edits, in about 13 bytes each.

**Later.** [Resolutions and deletions](outboxes-keep-resolutions-and-deletions.md) became shared verdicts, and a whole day from before the upgrade is [compared for moved refunds](../bugs/unnoted-window-edit-moves-refunds.md).

**Test.** `recovery.TestRandomTakeoversChangeNoExactDay` compares the versions before and after two clean takeovers, in histories of up to 56 days. Before the fixes 77 of 150 seeds failed.
In the tester's comparison with a store without faults, the four histories with different exact figures now have none. A history with a conflict every few days and three takeovers fell from 26 exact days of 30 to 7, since it sends no totals.
