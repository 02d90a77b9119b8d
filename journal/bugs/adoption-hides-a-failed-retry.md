# An adoption hid a void whose retry had failed

- **Found by** the failover model with doubts, at seed 2973.
- **Symptom.** The tills' numbers wrapped. After a takeover, a day was exact without the void of an exchange, whose two parts had equal cents.
- **Cause.** In a replay before the first sync, the void waited for its sale. Its retry was rejected, since an earlier void named its id. The entry kept an empty `receipt_id`, so the adoption took it for a void whose original precedes the replay, and ended its gap.
- **Wrong guess.** That a return was linked to the other owner of an id, since the cents were equal.
- **Fix.** An entry that becomes a gap takes the `receipt_id` of its failed retry.
- **Considered and rejected.** Ignoring a distant void that names the id. The sale that it means would then be a conflict, which is a gap too.
- **Test.** `gateway.TestAdoptionHidesNoVoidWhoseRetryHasFailed`
