# A segment that changed during a read gave a wrong sum

- **Found by** a model's review of the docs' stated limits.
- **Symptom.** A bit that flipped after its page was verified was decoded with no error.
- **Cause.** Pages were verified and decoded in the mapping.
- **Fix.** Directory entries, page directories, pages and span lists are copied first.
- **Cost.** One copy of each page that is read; not measured.
- **Test.** `storage.TestSegmentThatChangesDuringReadGivesNoWrongSum`
