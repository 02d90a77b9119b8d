# A void stops at the first missing part of a receipt (open)

- **Found by** a reviewer (a model), by reading the code, and reproduced in a unit test. Without `ID/2`, a void of `ID` leaves `ID/3` counted. The arrival of `ID/2` voids both, and a rejected `ID/2` is a gap meanwhile.
- **Cause.** The id index has only hashes, so parts are found by trying consecutive numbers.
- **Rejected.** An index by prefix would also void an unrelated `12/345` with the time of `12`, and a fixed number of further lookups would only move the limit.
- **Test**, expected to fail. `gateway.TestVoidCoversThePartsAfterAMissingOne`
