# A watched line names the categories with which it was read

A watcher turns category names into ids, so [an outdated catalog](../bugs/watcher-uses-an-outdated-catalog.md) gives `unknown` lines.

| Option | Result |
|---|---|
| Read no file while no gateway replies | Not built. Files could be rotated away unread, and would have no second copy. |
| Hold only the receipts with an unresolved name | Not built. Their files could never be finished, and a truncation would lose them. |
| Let the gateway resolve names | Not built. A POSLog item has several candidate names, and a line has one. |
| Put the revision into every line | Not built. It changes with edits that concern no category. |
| Put a hash of the categories into the lines that are read while no gateway replies | Built first, for fear that a replay would flag each old day. It missed the lines that an offline gateway had confirmed, and that its successor got under a later catalog. |
| **Put that hash into every line** | Built. It covers added and renamed categories. The fear was wrong: a replay releases no cell of an old day again. |

If the hash is not the gateway's and the transaction has an `unknown` line, its day gets the caveat of an outdated catalog, for every category. As before, that is reported only with a released cell of `unknown`.

**Costs.** A line has 35 more bytes. After an edit of the categories and a takeover, a replayed day gets a false caveat if it releases a cell of `unknown` later: an open day, or one with a later refund of such a line.
