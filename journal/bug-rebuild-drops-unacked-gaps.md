# A rebuild dropped an unacked clearing

- **Found by** an independent reviewer (a model). The day became exact without its rejected sales.
- **Cause.** A clearing, like a mismatch, was saved only in the checkpoint, and a rebuild ignored the log's summaries.
- **Fix.** A checkpoint that changes the gaps is followed by a progress record, and a rebuild keeps the gaps of the last one.
- **Cost.** One more fsync for such a checkpoint. A crash between the two, followed by damage within the hour, can still lose the change.
- **Test.** `gateway.TestRebuildKeepsUnackedGaps`
