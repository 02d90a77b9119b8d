# An upgrade refused everyone's new tokens without `iat`

An independent tester (a model) found this regression of the [doubt about a revocation by 0.5.0](old-revocation-missed-tokens-without-a-name.md).

**Symptom.** For 7 days after such a revocation, each new access token without `iat` got 401 "sign in again". Neither a new token nor a repeated command helped, and no manual said so.

**Cause.** Only an alias of the revoked name ended the doubt, and a revoked user does not return.

**Fix.** A later revocation of the same name that lists its subjects ends the doubt. It covers every earlier token, with the [subjects of the audit logs](revocation-misses-a-subject-from-before-the-upgrade.md). The error names `iat` and that remedy, as do the manual and the upgrade steps.

**Kept.** Until the repeat, nothing tells such a token from one of hers, so the refusal stays.

**Cost.** One upgrade step. A repeat is only as complete as any revocation: if no log has her subject, the operator must revoke that too, as the command says.

**Test.** `access.TestRepeatedRevocationReadmitsOtherTokensWithoutAnIssueTime`.
