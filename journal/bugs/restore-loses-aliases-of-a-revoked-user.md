# A restore loses the link between a revoked name and its subject (open)

An independent tester (a model) found it.

**Symptom.** A user first signed in after the backup, and `cluster revoke-user` named her address. After a restore, her access token without a name claim read sales again. Her session stayed refused.

**Cause.** The catalog has the revoked name, but its link to the subject is in the user data, which returns to the backup.

**Not fixed.** The command should also revoke the name's subjects in the catalog. It cannot list them, since an alias is stored as one hash of name and subject. That needs another key and an admin route. No fix was tried. A revocation of the subject itself survives.

**Test.** `access.TestRevocationOfANameOutlastsTheUserData`, marked as failing.
