# Another lane's empty journal counted as the copy of a truncated one

- **Found by** the watcher's random histories, on 2 of 400 seeds, once they had a second journal that is written and truncated between two listings.
- **Symptom.** Such sales were lost without a flag if another journal was rotated within the next seconds.
- **Cause.** An empty copy ends that loss, and any other empty file that was read passed for one.
- **Fix.** The copy's name must extend the original's, or be new in the directory. A journal that has been seen to grow is no copy.
- **Cost.** On a day without sales, a rotation that overwrites a copy with an unrelated, fixed name makes a gap.
- **Second fix.** Any empty file with a new name still passed for the copy. A second developer (a model) narrowed that to a name that is only a date, which names no lane.
- **What remains.** A real empty copy with an unrelated name makes a false gap. `watch.TestEmptyCopyWithAnUnrelatedNameMakesNoGap` is expected to fail.
- **Tests.** `watch.TestEmptyJournalOfAnotherLaneIsNoCopy`, `watch.TestNewEmptyJournalOfAnotherLaneIsNoCopy`, `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`
