# A fenced gateway never reported its rejections

- **Found by** an independent tester (a model).
- **Symptom.** A day of which it had only rejected a sale stayed exact.
- **Cause.** Its report covered cells and unreleased sales.
- **Fix.** It also covers the rejection gaps that its last acked version lacked.
- **Left out.** Future dates, and [at first](fenced-gateway-omits-rejected-history.md) all before the correction window.
- **Test.** `uplink.TestFencedGatewayReportsItsUnackedRejections`
