# A waiting void with a reused id becomes a conflict

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A lane's void has the id of a transaction of 40 days ago, whose raw data is still kept, and overtakes its sale. When that arrives, the void is rejected as `conflict`, and the sale counts.
- **Cause.** Only a lane's line gets the suffix of a reused id. The gateway retries a waiting void as history from outside the lanes, without its confirmation.
- **Considered, not built.** Giving each retry the suffix. `judgeTakenID` needs the confirmation to tell a reuse from the replay of a corrected line.
- **Test.** `gateway.TestWaitingVoidWithAReusedIDTakesEffect`
