# Stable codes and folded member lists

## Problem

Cells store a 16-bit product code, and the chain file is edited for years. A folded cell ("rest of dairy") holds an unknown
mix of the categories that dairy had when it was folded. If eggs then move to bakery, reporting that cell under dairy, or
under bakery, is wrong.

## Options

Decided by argument; only the last was built.

| Option | Assessment |
|---|---|
| Code = position in the file | Reordering a list changes the meaning of history. |
| Code = hash of the id | No state is needed, but codes are sparse, and queries sum into dense arrays. |
| A catalog revision in each cell | Widens the key, keeps every old catalog forever, and splits rollups by revision. |
| Append-only codes, and a member list for each folded product | Chosen. |

`Compile` takes the previous catalog and only appends. A folded product lists the categories that it may contain. When a
category leaves a department, the department gets a new folded product, and the old one keeps its list. A query gives a
folded cell a department only if all members are now in that one. Storage never sees departments, so a move rebuilds nothing.

A category that joins a department is appended to the current list instead, so the most common edit allocates one code and
changes no cell key. The cost is a looser bound: older folded cells count as possibly containing the newcomer.

## Consequences

- A deleted category keeps its code but is marked retired, because a category outside the chain file must count as `unknown`.
- A deleted store gets a closing date. Otherwise every later answer would list it as behind.
- The catalog cannot be rebuilt from the chain file, so each data directory has two checksummed copies.
- The first version checked incoming cells against the current `min_shoppers`. After a raise, it would have refused every correction or repair of an older cell, so the catalog now also keeps the lowest earlier value.
- Time zones are part of a cell's meaning too, so `Compile` refuses to change one for a day that has begun.

## Sizes and times

24,000 stores and 500 categories, on a shared 32-core machine, one run each: the catalog is 2.8 MB and a store's is 24 kB.
`storesum init` took 5.6 s, and 2.4 s to rerun; its output is 1.2 GB. `Calendar.GetSlot` takes 83 ns, and 2.9 µs within
three days of a clock change, where it lists the day's hours (`go test ./internal/calendar -bench GetSlot`).
