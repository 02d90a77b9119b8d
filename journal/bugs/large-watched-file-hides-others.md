# A large file kept the watcher from seeing other files

**Found by** an independent tester (a model).

**Symptom.** After an export of 40 MiB, 20 small files that each stayed for 10 s were never read. Their day had 0 of 200,000 cents, and was exact.

**Cause.** The pause after a poll was nine times its duration, and the next poll claimed all of that time.

**Fix.** Listing is independent of reading, each file gets one part of 16 MiB in turn, and the pause applies to that file alone ([rule](../decisions/watched-file-state.md)).

**Tests.** `watch.TestSmallFileIsReadBetweenThePartsOfALargeOne`, `watch.TestFilesAreListedWhileNoGatewayReplies`.
