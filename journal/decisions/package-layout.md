# Package layout and names

## Problem

`chain` held the catalog, the chain file's compiler and the calendar, so a gateway's query of a business day depended on the YAML validator. `pki` held certificates and the directory layout.
The importer had 53 source files in one package. The pure quorum rules were mixed with the replica's state, and several names were metaphors.

## Chosen

| Package | From |
|---|---|
| `calendar`, `chain/chainfile` | `chain`, which keeps the catalog |
| `bundle` | `pki`, which keeps certificates and identities |
| `replica/quorum`, `replica/exclusion` | `replica`, with their exhaustive searches |
| `importer/mapping`, `receipt`, `csvfile`, `poslog` | `importer`, which keeps planning and sending |
| `txlog` | `gateway/txlog`, since the client's outbox uses it |

`welcome` became `hello_response`, with the same field number; `draft` `summaryBuilder`; `exposure` `quarantineRange`; `leftover` `remainder`. The types `part`, `side`, `input` and `unit` got names that say what they hold.

A script on `go/types` moved the files, qualified each reference and exported what crossed a boundary: 94 names for the first four packages, and 318 for the importer. Its list of back edges showed which declarations had to move first.

**What went wrong.** Exporting `CalendarRule.location` put it into the catalog's JSON, and no catalog could be read back. The golden files caught it. A mechanical export is not neutral for a type that is encoded by reflection.

**Cost.** The importer grew from 9,246 to about 9,500 lines, in import blocks and wrapped lines.

## Rejected

| Option | Why not |
|---|---|
| Rename `chain` to `catalog` | 475 files use the word `catalog`, mostly as a variable, which would shadow the package. `chain.Catalog` does not repeat itself. |
| A separate `storesum-bench` program | `storesum bench` is documented, and must keep working. |
| Rename `lane` in `sums` and `block` | It is the standard term for an element of a vector, and the assembly kernels use it so. Neither package knows of tills. |
| About ten files of fault cases | They have 7,500 lines, and a file at most 350. Files named after an incident were merged by subject instead. |
| Importer cases as data files | Not done. Its sample exports are files already; the expected results are still Go strings. |
