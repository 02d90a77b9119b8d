# Gateway: voids with constant original id

- **Found by** an independent tester (a model). Of the voids with lines that shared one unknown `original_id`, only the
  first counted.
- **Cause.** The others passed for second voids.
- **Fix.** Each is a return until the original arrives. One that may repeat the void of a deleted transaction waits.
  Saving it without lines failed the order test: it made a reused id a conflict.
- **Cost.** None.
- **Test.** `internal/gateway`: TestVoidsWithOneUnknownOriginalEachCount.
