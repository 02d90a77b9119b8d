# A return that a later watched export cancelled stayed on an exact day

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** Under `void_style: flagged_row`, a later export flagged the row of a saved return. The sale's day kept the refund and was exact. If the receipt also sold an item, no day was flagged.

**Cause.** The gap of a conflicting copy named no original, and a fingerprint had none. A copy with fewer transactions was left to the gateway, which saw only a duplicate of the first.

**Fix.** A fingerprint has a keyed hash of its originals' ids, and its number of transactions. A copy with fewer is a conflict. As in an import, a conflict flags the originals of both copies. The saved one's is looked up among the fingerprints. If it is not there, or there are several, the correction window is flagged. Storing the original's day was not chosen, since an id without a date would cost a search for every refund.

**Cost.** 12 bytes for each fingerprint, whose format is unreleased. A copy that equals an earlier saved version, such as the sale before its return was added, still counts as a repeat of that version: it cannot be told from an old export that is read again.

**Test.** `watch.TestCancelledReturnFlagsTheDayOfItsSale`.
