# A fenced gateway's report after a restart reopens resolved days

**Finder.** The fault checker, with seed 804. An independent reviewer (a model) traced it.

**Symptom.** A store had adopted and resolved a second-gateway conflict for 08-21 to 08-30. All aggregators restarted.
Before the store's first commit, a fenced gateway reported 09-10. The store then adopted 08-21 to 09-10, under the old
number plus 1: a false gap.

**Cause.** `advanceFencedDays` checked only `isReady`. A replica is ready before it commits, so `store.committed` and
`store.visible` were nil. `getMinConflictNumber` started no generation, and the old range was merged as unadopted.

**Wrong guess.** The developer first blamed the checker's 14-day replay, and extended it. The reviewer rejected that
change, which hid the bug.

**Test.** `replica.TestReportBeforeTheFirstCommitListsNoAdoptedDays`, marked as expected to fail.
