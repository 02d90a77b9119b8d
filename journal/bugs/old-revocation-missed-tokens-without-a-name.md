# A revocation by 0.5.0 missed the user's tokens without her name

The command of 0.5.0 writes neither the subjects nor the [reserved name](restore-loses-aliases-of-a-revoked-user.md), so an earlier token without the name was accepted while the user data lacked the link. A second reader (a model) marked a test for it.

**Fix.** The reserved name has the opposite meaning: the command writes it when it has listed the subjects. A name alone is in doubt, whichever release wrote it.

**Cost.** 0.5.0 kept no links, so the upgrade ends every session and token that is older than its last `revoke-user`. Each revocation has one more digest.
A token without `iat` precedes every revocation, so a provider that omits it would have lost all its users for good. This rule therefore refuses such a token only if it expires within 7 days of the revocation. Her own are still refused by name, subject or link.

**Test.** `access.TestRevocationByAnEarlierReleaseOutlastsTheUserData`. A failed command now writes the same input, so its test is merged into this one.
