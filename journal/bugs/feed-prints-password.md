# An error in the connection string printed the password

**Found by** an independent tester (a model).

**Symptom.** `password = SECRET`, with the spaces that libpq allows, appeared on standard error beside an unrelated error.

**Cause.** The driver quotes the string, and its redaction is a best effort.

**Fix.** The message names `--postgres` in place of the string.

**Tests.** `feed.TestErrorOfAConnectionStringHasNoPassword`.
