# A till's refusal flagged only its own day

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A full outbox refused 12 returns, and their sales' day was exact. Sales that were dated 23:50 and refused at 00:10 left their own day exact.
- **Cause.** A refusal was only a span of confirmation time.
- **Fix.** Unless `tills_retry` covers them, the claims list the refused lines' dates as `pending`, and the time of a refused refund as a loss. Gateways already retract the first and flag the window before the second, so the protocol is unchanged.
- **Considered and rejected.** Extending the downtime back to the date: `except` retracts no earlier claim. Making it do so would flag the time between two old downtimes that a long list has joined. A loss for each refusal: one refused sale would flag a whole window.
- **Cost.** After a refused refund, each day of the window needs its control totals. The totals of a day with a refusal no longer outlast a takeover. A gateway of 0.5.0 retracts no earlier claim.
- **Tests.** `outbox.TestRandomRefusalsOutlastRestartsAndRetractTheirDates`, `client.TestOutboxDoesNotClaimTheTimeOfARefusedSale`
