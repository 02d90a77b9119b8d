# A waiting void with a reused id becomes a conflict

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A lane's void has the id of a transaction of 40 days ago, whose raw data is still kept, and overtakes its sale. When that arrives, the void is rejected as `conflict`, and the sale counts.
- **Cause.** Only a lane's line gets the suffix of a reused id. The gateway retries a waiting void as history from outside the lanes, without its confirmation.
- **Fix.** The entry of a waiting void records that a lane delivered it in time, which is what `judgeTakenID` needs of the confirmation. Its retry, or a resubmission, can then get the suffix.
- **Considered and rejected.** Saving the suffix in the entry. The id can be free when the void arrives, and get its earlier owner from a later replay.
- **Cost.** One field in the entry.
- **Tests.** `gateway.TestWaitingVoidWithAReusedIDTakesEffect`, `gateway.TestWaitingVoidTakesEffectAfterAnEarlierOwnerOfItsID`
