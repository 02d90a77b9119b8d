# Revoking a name left her access tokens valid

- **Found by** an independent tester (a model).
- **Symptom.** `revoke-user mia@example.com` ended her session, but not an access token with the same subject and no `email`.
- **Cause.** A revocation was compared with each token's own claims.
- **Fix.** Aggregators replicate which names each subject has had, and a revoked name ends the earlier tokens of those subjects. See [the decision](../decisions/user-aliases.md). The user revocations of an unmerged fork now apply too.
- **Test.** `access.TestRevokedNameEndsEveryTokenOfItsSubject`, `access.TestUserRevocationOfAForkApplies`
