# The void of a malformed line voided the first sale with its id

- **Found by** an independent tester (a model), by reading, before the release.
- **Symptom.** A malformed sale reused an id. Its void refunded the id's first owner, whose day was not flagged.
- **Cause.** A malformed line was rejected before its id was looked up, so it was no conflict.
- **Fix.** Such a line counts as a removed conflict at its time or, without one, just after the owner's.
- **Cost.** After a garbled repeat of a sale without a readable time, that sale's void is a `conflict`. A return replaces it.
- **Test.** `gateway.TestVoidOfAMalformedLineWithATakenIDKeepsTheFirstSale`
