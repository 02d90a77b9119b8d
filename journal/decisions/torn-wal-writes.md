# Torn WAL writes and the damage alert

**Problem.** Replay called a frame damaged if an intact one followed it. A disk can keep the later sectors of an unsynced write and lose an earlier one, so a
power loss could fire the alert for a healthy disk. No data was at stake: replay stops at that frame either way.

The existing power-loss test never produced it, and neither did my first one, with 20 random deltas in a sync. A successor must lie wholly in kept sectors. Five
records of 1,000 bytes gave 1 false alert in 400 images (`TestTornWriteIsNoDamage`).

| Option | Verdict |
|---|---|
| Recognize a lost sector by its zeros | A recycled file has old frames there. Not built. |
| Write a commit marker after each fsync | It would also find damage in the last sync, but adds a write to every commit. Not built. |
| A record that starts each sync | A new format version. Not built. |
| Put the synced offset in the end marker (chosen) | The marker is written anyway, and no release reads its second field. |

The cost is that damage inside the last sync, or in a WAL that c96d0c9 wrote, is repaired without an alert.
