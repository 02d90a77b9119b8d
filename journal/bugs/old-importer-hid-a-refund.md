# An import by 0.5.0 into an upgraded gateway hid a refund

**Found by** an independent tester (a model).

**Symptom.** A till returned an imported sale under its own id. The sale's day stayed exact with `refund_cents` 0.

**Cause.** That importer sends no `derived_ids`, so the gateway took its records for a till's.

**Fix.** The gateway refuses it with 409 before it has changed anything. Each of its runs starts by listing only the current day, with Go's default `User-Agent`, and stops at any refusal but 403.

**Rejected.** Its batches look like those of any Go program of 0.5.0 with the admin token. Refusing those would stop sales, and marking them as imported would exempt them from the comparison with real imports.

**Cost.** An importer must be upgraded with its gateway, also for JSON Lines. Another Go program that lists only the current day must be rebuilt, or set a `User-Agent`.

**Remaining.** An import that is running while the gateway restarts for its upgrade has passed that request.

**Test.** `server.TestImporterOfRelease050IsRefused`.
