# Only the mapping lets a watcher skip a store value

## Problem

A till's store value can change, and no control totals need follow a journal. Three successive heuristics over the order, lanes and times of records each [skipped this store's sales on exact days](../bugs/changed-store-value-skips-watched-rows.md), or [flagged valid exports](../bugs/export-of-concurrent-stores-is-unreadable.md). `Main, Main, X, X` is both a renamed store and two stores that trade in turn, so no rule over the bytes is right for both.

## Rule

A watched record is skipped without a flag only if the mapping's `stores` lists its value. Any other holds back the lane's claim from its day on. A restart with a corrected mapping reads the file again, and leaves no gap. Otherwise those days become gaps when the file is rotated, or has been idle for a day. This store's receipts are saved meanwhile. An import is unchanged: it reports the skipped values, and needs totals.

## Options

| Option | Result |
|---|---|
| Another heuristic, with the lanes of earlier files | Not built. It misses a new lane, and a value that changes back. |
| Learn the values that have traded beside this store's | Not built. One renamed till trades beside the others too. |
| Put all store ids into a relay's catalog | Not built. Tills seldom write the chain's ids, and a renumbered store can take another's. |
| A wildcard in `stores` | Not built. It asserts what its author cannot know, and brings the loss back. |
| Reject each such record | Not built. A corrected mapping would not end those gaps. |
| Keep the file's position until the mapping is corrected, as before | Replaced. Nothing after the first 16 MiB was saved. The position now advances, and keeps the value. |
| **Require the value in the mapping** | Built. It deletes about 80 lines of heuristics. |

## Cost

A mapping of 0.5.0 for a file of several stores still records this store's sales, but their days are flagged until it lists the others. So is each day after another store joins that file. 0.5.0 accepts the longer list, so it can precede the upgrade. Files of one store, the usual input, need no edit.

The marked `watch.TestExportWithAnUnlistedStoreIsCovered` shows that false flag.
