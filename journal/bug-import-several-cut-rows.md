# Import: two cut rows hid each other

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Two rows that were cut inside their amounts counted with those amounts.
- **Cause.** A second short row was taken to show a program that omits empty fields.
- **Fix.** Short rows are rejected if they are at most a tenth of the file, and are at most 3 or most empty last fields are written.
- **Cost.** A program that omits empty fields can meet this in a file with few of them; the rows then need their delimiters.
- **Test.** `importer.TestSeveralCutRowsAreRejected`
