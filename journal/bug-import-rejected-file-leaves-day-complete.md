# Import: rejected file leaves day complete

- **Found by** an independent tester (a model). A file with no readable time made today the gap, and its true day was
  closed as complete.
- **Cause.** Neither its readable dates nor the other files' days were used.
- **Fix.** Both are gaps.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestReadableDateOfAnUnreadableTimeIsAGap.
