# An intact CSV file with NUL padding is refused

**Found by** an independent tester (a model). A cost of [the fix for zeroed sectors](zeroed-sector-passed-for-padding.md), and a regression against 0.5.0.

**Symptom.** An import refuses a file whose last column is padded with 16 or more NUL bytes, if it has no final line break. A watcher rejects, with a flag, each row that has a field padded with 256 or more.

**Cause.** Those bytes equal those of a zeroed sector.

**Rejected, without a trial.** Accepting a field as wide as those of earlier rows: a file of one row has none, and a zeroed end can have that width by chance. Applying 256 only to UTF-16 would need the encoding at both checks, which see decoded text, and leaves the first case.

**Open.** The refusal stays, since it replaced a silent loss. The import's error says that removing the padding is enough. A watcher reports a malformed row, and only the manual names the remedy.

**Tests.** Expected to fail: `importer.TestImportAcceptsAPaddedLastColumnWithoutAFinalLineBreak`, `watch.TestWidePaddingOfACSVJournalIsNoGap`.
