# A restore fenced a running gateway with a new history

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** The store stayed unavailable, and `clear-gaps` accepted nothing.
- **Cause.** The backup's epoch was above the gateway's, which looked like a later writer.
- **Fix.** A restored state makes the gateway claim again, and it adopts another history in place of being fenced by it. `clear-gaps` accepts a loss whether or not a gateway is connected.
- **Cost.** None.
- **Test.** `cases.TestRunningGatewayWithANewHistoryAdoptsTheRestoredOne`
