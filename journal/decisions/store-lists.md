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

The first version left the table out of backups and relied on the browser's copy. That loses every list made through the API, and any whose
owner has changed her browser, although nothing can recompute them. A backup now has the table. It is read through a new field of the backup request, not
a new route, because the previous release then answers with an empty reply instead of an error that looks like an outage. Each backup joins its
predecessor's entries, since rotation would otherwise delete the last copy 14 days after an unnoticed loss. A restored replica counts as not caught up.
Failing the backup without the table's majority was tried and dropped: two restored nodes of three have no such majority, nor has a half-upgraded
chain, and the cells would have gone without a backup. It joins every reachable replica instead, and warns.

For lists newer than the backup, the browser still keeps a copy. An id with neither a value nor a tombstone
is a loss, which the page reports and repairs under the same id. A query of an unknown list is an error, never an empty selection.

The server rewrites a list to `filter.store` just before it applies the token's scope, so exports and lifts needed no change, and neither did the query engine.
The price is that `group_by: [store_group]` takes no list, and that exports name the stores instead of the list.
