# A fenced gateway never reported its rejections

- **Found by** an independent tester (a model).
- **Symptom.** A day of which it had only rejected a sale stayed exact.
- **Cause.** Its report covered cells and unreleased sales.
- **Fix.** It also covers the rejection gaps that its last acked version lacked.
- **Left out.** Dates outside the correction window. A report is one range, which a till with a reset clock would stretch over decades. The day of arrival is reported, but rejected history has none.
- **Test.** `uplink.TestFencedGatewayReportsItsUnackedRejections`
