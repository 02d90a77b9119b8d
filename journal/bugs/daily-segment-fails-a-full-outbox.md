# The day's new segment failed an outbox on a full disk

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A line was staged just before or during the daily start of a segment, on a full disk. The outbox failed until its next open, which ends a relay. The line was not confirmed.
- **Cause.** [The line's space](full-disk-ends-relay.md) was the padding of the last segment, which a roll truncates.
- **Fix.** A roll first commits the staged lines. Until it has ended, no space counts as allocated, so a new line waits and then allocates its own, or is refused.
- **Rejected,** by reading. Skipping the roll while lines are staged: a busy outbox might never start a segment, and so never delete expired lines.
- **Cost.** At most one more commit for each roll.
- **Tests.** `outbox.TestLineStagedBeforeTheDailySegmentOfAFullDiskIsSaved`, `outbox.TestLineStagedDuringTheDailySegmentOfAFullDiskIsRefused`.
