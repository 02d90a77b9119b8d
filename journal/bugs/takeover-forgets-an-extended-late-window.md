# A takeover forgets an extended late window (open)

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** A downtime keeps day 0 open until noon, when the tills close it. A takeover, one late sale and an idle day follow. The central footfall steps from 80 to 81. Without the takeover it stays 80.
- **Cause.** No version has the downtime or the early close, so the successor [forces the sale like any after the window](takeover-forgets-an-early-close.md).
- **No fix was tried.** The summary would need the early closes. The same sale leaves alone if it arrives after the window, which is `gateway.TestIdleReleasePublishesNoLoneBasket`.
- **Test.** `gateway.TestIdleReleaseAfterALossWithholdsASaleOfAnExtendedLateWindow`, marked.
