# An empty outbox ended the wait for an ended lane

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A till had 12 undelivered returns when its `to` was backdated. It lost its outbox, and reported 2 hours later. The sales' day was exact without 1,200 cents.
- **Cause.** The wait ended with any claim past the edit, even one that began after it.
- **Fix.** A claim must cover the awaited time. Otherwise that becomes a loss after 24 hours, as for a lane that never returns.
- **Cost.** Control totals cannot end the flag during those 24 hours.
- **Test.** `gateway.TestEndedLaneThatReturnsWithAnEmptyOutboxFlagsTheWindow`
