# A refund that arrived before its sale removed the bounds of refunds

The fault checker found it, as a caveat without a cause.

- **Cause:** The sale's arrival reverses the unlinked refund. Unlinked lines were tested one by one, although the refund and its reversal left in one part.
- **Fix:** They are summed by hour and category first, as linked refunds are.
- **Cost:** None. If the refund was released before its sale arrived, the reversal still sets the caveats, since the fold no longer knows which cell holds the refund.
- **Test:** `gateway.TestRefundThatArrivesBeforeItsSaleLeavesNoCaveat`, `TestReversalOfAReleasedUnlinkedReturnHasACaveat`
