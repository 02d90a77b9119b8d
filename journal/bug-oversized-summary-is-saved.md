# An oversized summary was saved and replicated

- **Found by** an independent tester (a model).
- **Symptom.** A push with 24 MB of `posted_late` bitmaps was acked, and took about 1 GB on each replica, again after
  each restart.
- **Cause.** Only the ranges of a summary were bounded.
- **Fix.** A pushed summary has at most 1 MiB, and only valid dates.
- **Considered.** Putting the check in `CheckShape`. That also reads saved data, which must still open.
- **Cost.** None for a real gateway. A summary that is already saved stays until the store's next version.
- **Test.** `replica.TestPushedSummaryIsBounded`
