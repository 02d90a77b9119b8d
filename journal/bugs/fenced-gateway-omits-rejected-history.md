# A fenced gateway omits its rejected history (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If a fenced gateway has rejected imported lines from before the correction window, their days get no flag.
- **Cause.** The report is one range, and omits dates before the window.
- **Test.** `uplink.TestFencedGatewayReportsRejectedHistoryBeforeTheWindow`, expected to fail.
