# A journal that was copied and then moved in a downtime was not flagged

**Found by** the author of [the fix for replaced journals](replaced-journal-counted-as-missing.md) (a model), as its cost.

**Symptom.** While the relay was down, a journal was copied under the pattern and moved to another directory. Its till kept writing to it, and those days were exact without the sales.

**Cause.** Any whole copy ended both the loss and the missing state.

**Fix.** A copy counts only with the other sign of a rotation: it is an archive, or a new file has the journal's name. Otherwise the downtime is a gap, and so is each day until there is a successor.

**Cost.** A false gap if a mirror delivers a rotation during a downtime, and the till has not yet created its next journal.

**Open.** A move beside a compressed copy leaves the same names, bytes and times as `gzip journal`. A move beside a copy and a new, empty journal equals a mirrored rotation. Requiring a successor's receipt in those cases too would flag each idle day after an ordinary rotation, which was that earlier bug. The moved file cannot be found by its inode without searching the file system.

**Tests.** `watch.TestJournalThatIsCopiedAndMovedInADowntimeIsMissing`, the step `move open file away` of the random histories, and the marked `watch.TestJournalThatIsMovedBesideACompressedCopyIsMissing`.
