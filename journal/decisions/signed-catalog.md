# The signed objects of the catalog

## Problem

A revision was a bare number, so no holder could prove what it had, and no node could take a lost catalog back from a
gateway. Every edit also sent each gateway its whole catalog: 1.15 GB for renaming one of 24,000 stores.

## Options

| Option | Result |
|---|---|
| Sign the whole catalog | A gateway holds one store, and could not verify it. |
| A Merkle tree over the entries | Not built. Each edit changes every proof: up to 15 hashes, or 480 B, of a budget of 1,040 B a gateway. |
| Keep one catalog type, with headers and signatures as fields, and one hash over all entries | Written, and deleted before it ran. Every file and message would have stayed as it was. But after adopting a gateway's header, an aggregator could not tell which of its other entries were stale, a store without an entry had no shard, and each edit sent every aggregator 8 MB. |
| Objects by hash, signed entries, and a header that lists the codes that it changes | Chosen. |

Revocations are in the header that adds them. They then only grow, by construction, and cost no new shared object.
Time zones are objects of their own, since a gateway needs only its own. Closures are rules in the shared object; as
lists in each entry, one holiday would have signed and sent every entry again. The shared object is the catalog with the
other objects' fields cleared, so a new setting is signed without further code.

## Figures

`go test ./internal/chain/signed -bench .`, with 24,000 stores on 4 cores of a busy machine:

| Step | Rename of one store | Whole catalog |
|---|---|---|
| Sign | 42 ms | 688 ms |
| Verify | 0.5 ms | 528 ms |
| Bytes for each other gateway | 581, or 13.9 MB in all, without framing | |

The catalog file has 8.0 MB. A holder reads its own file without checking signatures: whoever can write it can replace
the root certificate beside it. `cluster apply` of that rename took 2.3 to 2.9 s in five runs, sharing 4 cores with six
aggregators under queries, and with no gateway connected. It rewrites only the changed stores' bundles. An edit of the
shared sections still rewrites them all.

## What failed

- The first merge let a fork that had added the same code make the cluster's store "missing". A contested code now
  always stays with the base.
- Random histories of forks and merges found, at seed 30, a store that two forks had added under different codes, whose
  second entry returned after the merge. The catalog then listed the id twice and was refused. The later code now stays
  a placeholder.
