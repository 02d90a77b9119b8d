# A long token without `iat` outlasts a revocation by 0.5.0 (open)

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** 0.5.0 revokes a user by name. Her token without that name and without `iat`, which expires 8 days later, is accepted while the user data lacks her subject.
- **Cause.** [Such a token is presumed to be later](old-revocation-missed-tokens-without-a-name.md), or a provider that omits `iat` would lose all its users for good.
- **No fix was tried.** Revoking her subject ends the token.
- **Test.** `access.TestRevocationByAnEarlierReleaseEndsALongTokenWithoutAnIssueTime`, marked.
