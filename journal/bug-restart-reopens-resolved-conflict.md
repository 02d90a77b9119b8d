# A fenced gateway's report after a restart reopens resolved days

**Finder.** The fault checker, with seed 804. An independent reviewer (a model) traced it.

**Symptom.** A store had adopted and resolved a second-gateway conflict for 08-21 to 08-30. All aggregators restarted.
Before the store's first commit, a fenced gateway reported 09-10. The store then adopted 08-21 to 09-10, under the old
number plus 1: a false gap.

**Cause.** `advanceFencedDays` checked only `isReady`. A replica is ready before it commits, so `store.committed` and
`store.visible` were nil. `getMinConflictNumber` started no generation, and the old range was merged as unadopted.

**Wrong guess.** The developer first blamed the checker's 14-day replay, and extended it. The reviewer rejected that
change, which hid the bug.

**Fix.** A report waits while the replica has fsynced an adoption that is not visible, and its visible state is behind
its announced one (`isAdoptionPending`). To wait for the commit alone is not enough: `recordFencedDays` keeps the dates
that the visible summary has not adopted. The report is unconfirmed while it waits, so F1 and F2 hold.

**Cost.** Such a report waits for the publication and the next maintenance, which runs every 250 ms. No format changes.

**Tests.** `replica.TestReportBeforeTheFirstCommitListsNoAdoptedDays` and
`replica.TestReportWaitsForThePublicationOfTheAdoptionButNotOfLaterVersions` fail without the fix. With it, the
exhaustive search of exclusion, 20,000 simulation seeds from 80400000 and the fenced-gateway tests of
`test/faults/cases` pass. The checker's seed 804 was not rerun, and the case was not repeated on real processes.

[A lagging replica](bug-lagging-replica-reopens-resolved-conflict.md) caused the same false gap.
