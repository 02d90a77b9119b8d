# An import ignored the zeroed rows of a CSV file

- **Found by** a developer (a model), after [the watcher's fix](zeroed-csv-rows-made-no-gap.md). A test reproduced it.
- **Symptom.** Under `--trust-files`, a file with NUL bytes in place of a row was recorded without a message or a gap.
- **Cause.** They became a prefix of the next row's first field, which the mapping did not read.
- **Fix.** An import applies the watcher's pattern, and refuses the file, since the lost rows can be of any day.
- **Wrong guess.** That NUL bytes at a file's end needed an exemption. They were already refused, as a cut row, [except in the last column](zeroed-sector-passed-for-padding.md).
- **Cost.** A search of each field for a NUL byte. A till that pads an empty first field with 16 or more is refused too.
- **Test.** `importer.TestImportRefusesZeroedRowsOfACSVFile`.
