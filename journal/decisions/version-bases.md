# A reply has only the increases over an earlier list of versions

## Problem

With uneven versions, the list of 24,000 stores was 61 kB of a page's 69 to 81. At 12,000 stores, encoding and sending a reply took 1.1 ms of CPU, of a page's target of 1.5.

## Options

| Option | Verdict |
|---|---|
| The client names a cut | A cut's id times the releases of stores outside the token's scope. |
| The client names its last list, and the node keeps each list that it has sent | In a storm every reply has a new list of 192 kB, so the cache would evict the older lists that most clients have. A client that alternates between a region and the chain would lose its list. |
| The low bits of each version, with no state on the node | 6 kB even when nothing has changed, and it can fail. |
| **A few bases for each scope, named by a digest of their content** | Chosen |

A node makes a base at most every 10 minutes, and sends a new client that base with the increases since. So all clients share about twelve lists.
Bases are keyed by the token's list of stores. My first key was the scope's tag mask, which stays the same when a store leaves a region: an old base would have shown that store's version.

The increases are bit planes. In a storm they are 0, 1 or 9, which takes two random planes of 3 kB. I estimated 12 kB for blocks of one bit width, and 15 to 24 for varints with runs.
The sets of stores go through Snappy before base64, since most are runs or copies of each other.

## Figures

Loaded machine, single runs.

| | Before | After |
|---|---|---|
| `BenchmarkWriteBatch`, 24,000 stores in a storm, without gzip: text; time | 91 kB; 290 µs | 20 kB; 76 µs |
| The same for a client without a base | | 95 kB; 79 µs |
| 12,000 stores without a storm, one page in ten without a base: mean reply | 36 kB | 15 kB |
| Its encoding with gzip; its sending, ms of CPU | 0.78; 0.29 | 0.36; 0.10 |

What remains of a 24 kB text is values (7 kB), labels (5), column names (5) and stores (5). gzip takes 0.17 ms to make that 10 kB.
