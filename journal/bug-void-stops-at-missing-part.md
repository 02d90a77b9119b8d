# A void stops at the first missing part of a receipt

- **Found by** a reviewer (a model), by reading the code, and reproduced in a unit test. Without `ID/2`, a void of `ID` leaves `ID/3` counted. The arrival of `ID/2` voids both, and a rejected `ID/2` is a gap meanwhile.
- **Cause.** The id index has only hashes, so parts are found by trying consecutive numbers.
- **Rejected.** An index by prefix would also void an unrelated `12/345` with the time of `12`, and a fixed number of further lookups would only move the limit.
- **Also rejected.** A `receipt_id` field is unambiguous, but leaves the wrong total to every till that follows the documented ids.
- **Fix.** The index by prefix after all, with the time in its key. The first objection needs a transaction with the bare id `12` in the same second, and already held for `12/2`. A number with a leading zero is no part.
- **Cost.** An id that ends in `/N`, with N from 3 on, takes a second decoding, one more lookup and one more index entry. In three runs of 90,000 one-line sales, on an in-memory disk and a loaded machine, recording one took 3.2 to 4.0 µs instead of 2.5 to 2.9. With other ids it took 2.3 to 2.8 µs, against 2.5 to 2.9.
- **Test.** `gateway.TestVoidCoversThePartsAfterAMissingOne`
