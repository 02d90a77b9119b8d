# Catching every planted bug in the default run

## Problem

Commit 1f34b09 cut the simulation from 300 seeds to 200, and added a fourth, slower fault rate. `TestPlantedBugsAreCaught` ran the bugs only
with a flag, so CI checked just that their text still matched the source.

Any change to the storage or the gateway changes what a seed does. So one failing seed is not enough: a bug that fails 1% of the seeds
survives 300 of them one time in 20. We aimed for at least 3%, which is one time in 10,000.

## Options

Failing seeds, of 0 to 299. Each column includes the changes to its left.

| Planted bug | 300 seeds at the earlier rates | Disk checks, longer fault after an exclusion | An opening exclusion in half of the seeds | Chosen |
|---|---|---|---|---|
| One saved in-sync set is trusted | 1 | 3 | 0 | 31 |
| Votes count an excluded replica | 0 | 7 | 37 | 28* |
| An exclusion ends without the others' agreement | 0 | 8 | 34 | 28* |
| A conflict is confirmed before it is saved | 2 | 136 | Not run | 109* |
| A move needs only the old majority | 3 | 51 | Not run | 44* |

\* Seeds 10,000 to 10,299, which were not used for tuning. There all 15 bugs fail 13 to 300 seeds; the rarest is the missing version jump.

- **Restoring the numbers alone was not enough.** Two bugs still survived. Faster faults leave fewer undisturbed periods of 3 s, which an exclusion needs.
- **Thousands of seeds in CI only** would have left the default run weak. Not built.
- **Disk checks.** An ack or a confirmed conflict must be on a majority when it is sent, in both sets of a move. A state that the saver of an
  in-sync set lacks must be on a quorum inside that set.
- **An opening exclusion** precedes the 25 s of random faults, so it takes none of them away.
- Wrong guess: that more exclusions would find the trusted set. That bug needs the exclusion to end, another survivor to miss an ack, and the
  saver's old disk to return. The fault drew those independently, with a cut that could be shorter than a gateway's reply timeout. It now
  chooses that order two times in three, cuts for 1 to 4 s, and the opening exclusion is in two seeds of three.

## Cost

On 2 cores, 300 seeds take 13 s and the 15 bugs 36 s, mostly for builds. So the bugs run by default, and only `-short` skips them.
Without a bug, seeds 0 to 2,999 passed. The first version of the in-sync check failed the scenario `e1-survivor-dies`, because it trusted the disk of
a replica that was declared lost.
