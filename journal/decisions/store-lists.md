# Analysts' own store lists

## Problem

Each test or control group needed the operator to edit the chain file.

## Options

| Where a list lives | Verdict |
|---|---|
| The URL | Nothing to lose, but no collection, and 1,000 stores make a 12 kB link. |
| The browser's storage | Lost silently with a profile, and separate for each aggregator's origin. |
| The catalog | Only the operator's key signs it, and each edit is a revision that every gateway receives. |
| The replicated table of [sign-outs](single-sign-on.md) | Chosen. A save is confirmed by a majority. |

Lists are immutable. Edits would need versions, and last-writer-wins would lose one silently; a link would also change its meaning.

The table is not in backups, whose format was left alone. The browser keeps a copy of its user's lists instead. An id with neither a value nor a tombstone
is a loss, which the page reports and repairs under the same id. A query of an unknown list is an error, never an empty selection.

The server rewrites a list to `filter.store` just before it applies the token's scope, so exports and lifts needed no change, and neither did the query engine.
The price is that `group_by: [store_group]` takes no list, and that exports name the stores instead of the list.
