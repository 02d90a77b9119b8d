# A line that is read without a gateway names its catalog

A watcher turns category names into ids, so [an outdated catalog](../bugs/watcher-uses-an-outdated-catalog.md) gives `unknown` lines.

| Option | Result |
|---|---|
| Read no file while no gateway replies | Not built. Files could be rotated away unread, and would have no second copy. |
| Hold only the receipts with an unresolved name | Not built. Their files could never be finished, and a truncation would lose them. |
| Let the gateway resolve names | Not built. A POSLog item has several candidate names, and a line has one. |
| Put the revision into every line | Not built. After any edit, the replay of a takeover would flag each old day with an unknown line. |
| **Put a hash of the categories into the lines that are read while no gateway replies** | Built. It covers added and renamed categories, and ignores other edits. |

If the hash is not the gateway's and the transaction has an `unknown` line, its day gets the caveat of an outdated catalog, for every category. As before, that is reported only with a released cell of `unknown`.

**Costs.** Such a line has 35 more bytes. Its replay after a later edit of the categories gives a false caveat. A line that was read with a confirmed catalog has no hash, so an offline gateway that gets a new catalog before that line arrives, or a replay of it, marks nothing.
