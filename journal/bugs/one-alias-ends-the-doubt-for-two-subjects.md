# One alias ended the doubt for two subjects

An independent tester (a model) suspected it, and a Go test reproduced it.

**Symptom.** Two subjects had one name, which was revoked without a list of subjects. Once the first presented a token with that name, the second's earlier token without it was accepted.

**Cause.** The [doubt](restore-loses-aliases-of-a-revoked-user.md) ended with the first alias of the name, which shows nothing about other subjects.

**Fix.** No alias ends it, only a [repeated command](upgrade-refuses-new-tokens-without-iat.md), which lists the subjects of the user data and the audit logs.

**Cost.** After a failed command or a revocation by 0.5.0, other users' earlier tokens are refused until the repeat, also if her subject is known. A successful command refuses nobody else. No request scans the aliases any more.

**Test.** `access.TestOneAliasDoesNotCompleteARevocationWithoutSubjects`. `access.TestRevocationByAnEarlierReleaseOutlastsTheUserData` now expects that refusal also before the loss.
