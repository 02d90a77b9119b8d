# A till counts within the numbers of an unmarked import

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** 0.5.0 had imported ids from `T50` to `T519`, without `T100`. A till sends `T100`, and then a void of an unknown id that means an imported sale. That sale's day stays exact.
- **Cause.** [A number within a day's range](import-and-till-share-a-letter.md) makes the day a till's.
- **No fix was tried.** A till that uploads nightly and sends one delayed receipt has the same log.
- **Test.** `gateway.TestVoidWithinTheNumbersOfAnUnmarkedImportFlagsItsDay`, marked.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
