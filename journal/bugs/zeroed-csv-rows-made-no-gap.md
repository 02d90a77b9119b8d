# Zeroed rows of a watched CSV journal made no gap

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A power loss left NUL bytes in place of a journal's last rows, and the till appended to it. The day was exact with 40,000 cents for 50,000.

**Cause.** The NUL bytes became a prefix of the next row's first field, which the mapping did not read.

**Fix.** A line with a run of 16 NUL bytes is malformed, and can stand for any refund. A run [under 256 characters](zeroed-sector-passed-for-padding.md) that ends a field is a till's padding. Rejecting every NUL byte was not chosen, since it would reject each row of a till that pads its fields or terminates its strings.

**Cost.** The first row after the run is rejected with it, and so are the receipts that it can belong to.

**Test.** `watch.TestZeroedRowsOfACSVJournalAreAGap`.
