# A test's `initdb` was killed by the end of another test's thread

- **Found by** a developer (a model), in one full run on a loaded machine.
- **Symptom.** `feed.TestLockOfAnotherProgramIsReportedAndKept` failed after 1.3 s, with "caught signal" from `initdb`. Nobody had sent one.
- **Cause.** The fixture gives each PostgreSQL program a parent-death signal, which Linux sends when the parent *thread* ends. The server was started on a locked thread, but `initdb` was not.
  A parallel test's server can later lock that thread, and Go ends it when that server stops.
- **Fix.** The fixture locks its thread while `initdb` runs. The two other users of that signal were read: `localcluster` locks its thread, and the packaging tests' process ends no thread.
- **Evidence.** A separate program started 300 children in that way, beside busy goroutines and others that ended locked threads. 6 were killed without the lock, and none with it.
- **No test.** Two attempts at one around the fixture, with and without a single busy processor, passed 23 of 23 runs without the fix, so neither was kept.
  The goroutine must change its thread between the fork and the wait, which a test cannot force. That the failed run had this cause is inferred from the signal.
