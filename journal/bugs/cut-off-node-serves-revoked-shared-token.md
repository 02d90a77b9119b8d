# A cut-off node served its status to the revoked shared token

- **Found by** a developer (a model); an independent tester (a model) reproduced it.
- **Symptom.** The node gave a revoked `shared` or `chain-dir` token its status, and partial answers that listed the store ids as unavailable.
- **Cause.** These tokens were exempt from the [confirmation](../decisions/catalog-confirmation.md) there, so that an outage could be diagnosed with them. The node cannot tell a revoked token from a valid one.
- **Fix.** The exemption is deleted. `storesum status` repeats a refused request with the operator token, which no catalog revokes. The dashboard shows a 503 once the other aggregators ignore a probe; it used to wait up to 70 s for them, with any token.
- **Cost.** A node without half of the members gives these tokens 503, as it did all others, where it gave a partial answer in which every store was unavailable. A monitor of `/v1/status` needs the operator token.
- **Earlier attempt.** The first refusal of partial answers was undone, because the dashboard then said "No server has answered yet".
- **Test.** `cases.TestNodeThatMissedTheSharedTokensRevocationShowsItNoStatus`
