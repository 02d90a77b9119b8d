# A revocation missed a subject from before the upgrade

An independent tester (a model) found it.

**Symptom.** A user signed in under 0.5.0. After the upgrade, `revoke-user NAME` succeeded, and her access token without that name still read sales.

**Cause.** 0.5.0 recorded no [aliases](../decisions/user-aliases.md), so the command took an empty list of subjects for complete.

**Fix.** The audit log of 0.5.0 has each name with its subject. At each start, an aggregator records those pairs as aliases. They apply at each request, so an import that follows the command still ends her tokens. The same import returns the aliases that a restore has lost.

| Considered, not built | Why not |
|---|---|
| Doubt each revocation with an empty list | Revoking a subject or a mistyped name would end everyone's tokens. |
| Doubt it only for tokens from before the first alias | The same, for 7 days, if tokens lack `iat`. |
| Search the logs during the command | It misses an aggregator that is down, and a slow search delays the revocation. |
| Import only once | It needs a marker file, and repairs no restore. |

**Cost.** One core for 1.5 s per 64 MiB of users' lines, so about 24 s for a full log, in the background. Until then her tokens without the name can pass.
A pair that the logs have lost, by rotation or with a disk, stays unknown. The command prints a notice if it finds no subject.

**Tests.** `access.TestRevocationCoversTheSubjectsOfTheAuditLog` and `audit.FuzzReadUsers`.
`access.TestRevocationCoversASubjectThatTheAuditLogHasLost` is expected to fail: nothing then links her name with her subject.
