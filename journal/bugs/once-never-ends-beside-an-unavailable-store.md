# `feed --once` never ended beside an unavailable store

- **Found by** a developer (a model), in an independent tester's load test, where the command outlasted a limit of 60 s with `--timeout 1s`.
- **Symptom.** After a restore, two stores were unavailable. The feed retried for ever, and applied the same 110 store-days at every second attempt.
- **Cause.** Any store-day counted as progress, although only the unavailable stores were awaited. In that run the days presumably came from [replicas that differ in their expiry](feed-consumers-disagree-on-expired-hours.md); that was not traced. Ordinary releases of a large chain would do the same.
- **Wrong guess.** That uncommitted pages counted as progress and were then rolled back. PostgreSQL commits each page.
- **Fix.** After the first whole pass, progress is only a fall in the number of unavailable stores, and the pages that follow it.
- **Test.** `feed.TestOnceEndsWithAnUnavailableStoreAlthoughOthersKeepChanging`.
