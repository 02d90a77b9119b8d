# A sync record that replay can find behind any damage

## Problem

Replay tells damage from a torn write by the end marker, which holds the offset that had been synced before the last write. It reached that marker by following frame lengths.
A tester (a model) zeroed one early sector, or flipped a bit of a length. Replay then ended there without a report, the replica did not count as damaged, and a majority loss went unnoticed: version 46 fell to 10, as an exact answer.

## Options

| Option | Verdict |
|---|---|
| Search the rest of the file for two chained frames, and follow them to a marker | Not built. A WAL file is reused without being erased, so its previous use has such a chain, with a higher offset. A power loss of all replicas would look like a majority loss. |
| Compare the versions in those frames with the recovered ones | Not built. Promises and drops have no version, and a dropped shard makes old frames look new. |
| Erase a file when it is recycled | Not built. It doubles the bytes written, and a crash during the erasure leaves old frames. |
| A record after the marker, tagged with the file's use | Chosen. 16 bytes a sync, and one optional field of the checkpoint. |

The tag derives from the checksum at the file's offset 0, which differs for each use. The search runs only if the chain ends without an intact marker: after a torn write, after damage, and in the unused file, of at most 32 MiB.
My first version searched always. It reported the same damage again at each start until the file was reused, because the records behind the repaired position remain.

## Not covered

Damage to the last write, and a file that 0.6.0 wrote last, for which the old rule applies.
