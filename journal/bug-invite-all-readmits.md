# `invite --all` readmitted revoked stores

- **Found by** an independent tester (a model).
- **Symptom.** A revoked store got a token, and synced.
- **Cause.** Only removed stores were skipped.
- **Fix.** Revoked stores are skipped too, as in `renew`.
- **Cost.** None.
- **Test.** `operator.TestInvitationOfAllStoresSkipsRevokedOnes`
