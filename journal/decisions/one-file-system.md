# One file system layer

The gateway had a flat directory interface with an in-memory fake. Storage had a path interface that covered only writes, so no test could inject a read error, and `EIO` stopped the node.
We kept the gateway's interface, and added subdirectories and `Map`. Storage now runs in memory, which the protocol simulation needs.

- `google/renameio` was not used: it works on operating system paths, so crash tests could not see its writes. `vfs.Replace` is seven lines.
- A WAL file with an unreadable sector is replaced by a copy of its readable frames. A buffered write to part of a page reads that page first, so appending would fail forever.
- Storage's fake lost unsynced bytes in any order, and the gateway's only from the end. Under the first model, the gateway reports a `damaged_log` gap when a power loss keeps a later sector
  of an unacknowledged batch. It cannot tell that from lost data, since its high-water mark may be low, so it errs toward the gap. `memfs.EnableReordering` selects that model.
- Tests that truncate a mapped segment still use real files, because only they raise `SIGBUS`.
