# Several operators, and stale chain files

## Problem

Compare-and-swap orders edits, but `cluster apply` declares a whole state. An operator who compiles an old chain file
against the newest catalog commits without a conflict, and undoes a colleague's edit.

## Options

| Option | Result |
|---|---|
| Refuse whenever the cluster is ahead of the directory | Not built. A token from another copy would block an unrelated edit, and a plain rerun would still undo the edit. |
| A base revision inside the chain file | Not built. The command would have to rewrite the operator's file, which may be generated. |
| Merge the two edits | Not built. The catalog would then match nobody's file, and the next apply would undo half of it. |
| Compare three catalogs, value by value | Chosen. |

The directory keeps the catalog as of its last chain file. A value that the cluster has changed since, and that the file
changes again, is refused by name. A file that has the colleague's edit passes without a flag.

The command cannot see a file's history. So it also refuses a deliberate second change of such a value, and it misses a
file that is older than the directory's own last apply, which looks like a deliberate revert. It prints every change.

## Related decisions

- `init` edits no chain. Its offline edits had no quorum to compare with, and caused two known issues.
- A removed store stays expected. Its removal after a total loss has the same inputs as the correction of a mistyped id,
  so no rule could tell them apart. `cluster purge-store` is the operator's statement that it never traded. A first
  version refused any store that had synced, which blocked a mistyped id whose gateway had started and sold nothing.
- Issued serials are in the catalog, so any copy can revoke them. Certificates are issued before the commit that lists
  them, which keeps one revision for one edit. `renew` and `invite` must work without a cluster, and then only warn.
- Any node adopts a signed descendant, so a proposal reaches no file before it is committed.
