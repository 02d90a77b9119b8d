# A fenced gateway omitted its rejected history

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If a fenced gateway had rejected imported lines from before the correction window, their days got no flag.
- **Cause.** The report is one range, and omitted dates before the window, so that a reset clock could not stretch it over decades.
- **Fix.** It omits only the dates before the store's recording, for which no answer is exact.
- **Cost.** A misdated line within the recording makes gaps from its day on, as a fenced gateway's accepted history does.
- **Test.** `uplink.TestFencedGatewayReportsRejectedHistoryBeforeTheWindow`
