# A truncation between two listings loses sales (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Sales that are written to an empty watched file and truncated within a second, or while the relay is down, are lost without a flag.
- **Cause.** Both listings show an empty file.
- **Test.** `watch.TestContentThatIsTruncatedBetweenTwoListingsIsAGap`, expected to fail.
