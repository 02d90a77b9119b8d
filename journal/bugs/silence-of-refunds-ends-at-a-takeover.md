# A takeover ends the silence of an hour of refunds

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** Hour 11 usually had 40 returns and no sale, and was silent on day 9, the lanes' first day. That day was `no_transactions` before a takeover and exact after it, although no return had arrived.
- **Cause.** A regression of [ending a filled silence](late-upload-leaves-an-adopted-silence.md). `boundSilentCount` takes the usual count from the adopted footfall, which lacks refunds. So `selectReplayedSilence` takes the silence for filled.
- **Fix.** That change is undone, since it removed a flag on an assumption. Rejected: to also require that the replay has added transactions to the adopted day. That covers this history, but not a day with a second outage that is filled.
- **Did not reproduce it.** With lanes from day 8, the gap stayed: one reference day was replayed, with its returns.
- **Test.** `gateway.TestTakeoverKeepsTheSilenceOfAnHourOfReturns`.
