# A restore lost the link between a revoked name and its subject

An independent tester (a model) found it.

**Symptom.** A user first signed in after the backup, and `cluster revoke-user` named her address. After a restore, her access token without a name claim read sales again. Her session stayed refused.

**Cause.** The catalog had the revoked name, but its link to the subject was in the user data, which returns to the backup.

**Fix.** The command asks an aggregator for the name's subjects, and revokes those in the same edit. An alias's key now has the subject, where it had a hash of both.
If no aggregator can answer, the command still revokes the name, and then fails: a revocation must not wait for the user data.

**Considered.** Refusing every earlier token without a name while a revoked name has no known subject. It needs no route, but each mistyped name would end the tokens of all programs, and a token under her earlier name would still pass.

**Cost.** One admin route, and one more digest in the headers for each subject.

**Tests.** `access.TestRevocationOfANameOutlastsTheUserData` and `operator.TestRevokingANameRevokesItsSubjects`. The first wrote the name into the catalog itself, as the old command did. It now adds what the aggregator lists, as the new one does.

## A command that cannot list the subjects

A second reader (a model) saw that the changed test no longer covered a revocation of the name alone, and that the command exited with 0 after writing one. It now exits with an error, so a script repeats it.
If the user data was lost before that, nothing linked the name with the subject, and her tokens without the name were accepted.

**Fix.** Such a command adds a reserved name to the same edit. While the user data has no subject for a name that was revoked with it, every earlier token is refused. That is the rule under "Considered", but only after a failed command, and for tokens under another name too. It changes no format. Now [only a repeat ends that refusal](one-alias-ends-the-doubt-for-two-subjects.md).

**Cost.** Everyone signs in again if that command named a subject or an unknown name, or if the link is lost. Each request with an earlier token scans the aliases.

The fix for [a revocation by 0.5.0](old-revocation-missed-tokens-without-a-name.md) reverses the meaning of the reserved name.
