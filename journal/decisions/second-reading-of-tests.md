# A second reading of changed tests

## Problem

When a fault test is wrong, its replacement must be as strict, and someone else must check that. A reader (a model) who wrote none of them compared each changed test and promise since 50a2ed04 with its predecessor.
Added `t.Parallel` calls, moved paths and new cases need no verdict.

## Verdicts

| Change | As strict? | Reason, or repair |
|---|---|---|
| The recovery model allowed flags on every replayed day before an adoption had synced (seed 608219). | No | Deleted. The model now dates the adoption of a gateway's own cells at its start, where it happens. |
| It allows flags on partly deleted days after the loss of both checkpoints (seed 301464). | Looser, and right | One deleted sale, and two beside an unsent one, give the same disk and cells. No check of an amount changed. |
| The ranking test forced `refund_basis`. | No | The default basis was never ranked. It is again. |
| A long range may read two pages, not one, and one that ends today may read one. | No | The totals now end today, so the cost moved between the two. The gain was not pinned, and now is. The total of all sales reads two pages in both. |
| A replay after a rebuild is sent as history. | No | The live replay had lost its test. `TestLiveReplayAfterARebuildIsExactOnceItsTotalsAreResent` has it. The new rule only adds a flag. |
| The case "store group" of the preparation was removed. | Yes | A cohort is now found by its members, so a changed group matches none. Random reads with nearly equal sets check that. |
| The test of older snapshots was replaced. | Yes | It has three seeds, late changes and pair counts too. |
| `TestLossOfASalesOnlyCopyFlagsItsDay` sums two days. | Yes | The old one forbade a documented late posting. The footfall is still exact, and the gap must begin on the first day. |
| A wiped relay keeps its coverage only without a reboot. | Yes | The old expectation was unsafe behind a firewall. Sixteen histories pin the new one. |
| A power loss with one copy flags that time. | Weaker promise, and right | It equals the return to a snapshot: see [the limits](inherent-limits.md). |
| Replicas that start together wait for silent aggregators. | Weaker promise, and right | They answered version 0 before. |
| The stalled repair is held by a proxy filter, the repair test lost its mark, and the stages lost a wait of 1 s. | Yes | The steps and the limit of 4 s are the same, and all cases now run without a flag. |
| The checker's replay is history if it leaves the window. | Yes | The manual demands that, and no check changed. |
| The subtotal's test lost its mark, and two-for-one offers need `writes_equal_rows`. | Yes | The unmarked test passes on any rejection, but the other pins that rejection's cause. |
| The count that omits a lane, the late replay of a cancelled sale and seed 504176 lost their marks. | Yes | The product changed, and the first two gained a case. |
| Two importer tests sample under `-short`. | Yes | CI runs them whole without the race detector. |
| The overload test sets the burst's start, not its deadline. | Yes | A small backlog is refused later, which a new test pins. |
| The checker accepts the caveat of a weekly rest on a first day without coupons (seed 1034). | Looser, and right | It must have traced a negative line into that very cell. Four cases pin what it still refuses. |
| It requires no downtime mark on a shut day before that day's first sale (seed 9001). | Looser, and right | That is the documented rule. The mark is required from the sale's release on. |
| 8d4f55cb claims an epoch before an announcement at a replica that may lag. | Yes | A gateway that another has superseded is still fenced by that grant, so the claim cannot take the store back. |
| Today is withheld before its first basket, so expected lists gain that day. | All but one | They are still exact strings. The test of a corrected clock jump had stopped checking future days, and checks them again. |
| The failover benchmark trades one more day after its last fault (seed 7101). | Yes | The audit had counted a documented late posting as lost. The extra day is audited too. |
| The recovery model sends totals for the day before its start (seed 800032). | Yes | Only after the adoption of a version that cannot cover that day. No assertion changed. |
| The checker lets an announcement diverge, and joins it only to a state with its digest. | Yes | It applies only to stores with lanes, which it did not run before. Diverged cells are still checked for privacy. |
| A replica group's sums survive a new store. | Yes | Reads are still compared with the cells, and a moved product now pins the outdating. |
| A store's catalog is searched for another store's quoted id. | Yes | The bare id occurred in signatures by chance. The search must now succeed in the store's own catalog. |
| The recovery model allows a gap on days that an old disk has only in part (seed 813368). | Looser, and defensible | Cells that exceed a log can hide a sale that only that log has. It excuses every such day, so it could hide a needless gap there, but no wrong amount. |
| The checker lets an announcement repeat a push that its proxy never saw (seed 9015). | Looser, and right | Only a push without cells, on a connection that has sent none, and within an earlier announcement's time. |
| The checker sets a paired gateway's manual clock before its relays reach it. | Yes | A system clock would be current after a pause. The resume now includes a short partition. |
| A copy of the checker for recorded histories lets a comparison omit a day with an unallocated replay. | Looser, and right | That is the documented rule. |
| Two tests of a closed date expect today to be unfinished too. | Yes | It follows from withholding today, and the strings are still exact. |
| 719cb97c trusts a silence that ends in a refused connection. | Yes | Only under `--trust-peer-silence`, whose assertion covers it. Both settings are tested. |
| a2fabd78 copies the catalog into a pair's bundle. | Yes | It changes a message and a procedure. No test runs that step. |
| 8af86999 keeps repairs through a header without a quorum. | Yes | It removes no check. Its bundle record was not enough, which [a later rule](outdated-placement.md) fixes. |

## The limits, and the last changes to the product

Another reader (a model) read the first one's changes for [the limits](inherent-limits.md).

| Change | Right, or as strict? | Reason, or repair |
|---|---|---|
| 332ca0b6 rejects a repeated row of amount 0. | Incomplete | Rows that sum to 0 had the same effect. f3ca88ec rejects those too. |
| 7b2ea192 flags any restart during a central loss. | Yes | A restart with intact aggregators, and one after a claim, are tested to have no gap. |
| It makes a fenced gateway report a late sale at once. | Yes | It changes only a fenced gateway's report. Its test fails without the rule. |
| The test of backups of both tiers restarts a second later. | Nearly | It fails if short restarts are ignored, but had lost the case of no elapsed time. `TestBackupsOfBothTiersListAGapWithoutElapsedTime` has that case under a system clock, with exact amounts. |
| Sixteen marked tests pin a limit. | Yes | Each asserts today's result. Each of the seven unflagged limits also has a test of a remedy, though the relay's runs two copies and not control totals. Several names still state the opposite of their assertion. |
| The arguments for the seven unflagged limits. | Six hold | That of `bounds_from` was false for a gateway that was never restored, and e90a318b narrows the limit. The Go clients of 0.3.0 and 0.4.0 do decode the same type and set no user agent, so no reply can fail only the first. |
| 22dc27cd moves the demo's failover 30 hours earlier. | Yes | No check changed, and the flag that it avoids is documented. With a history of under 42 hours, the failover precedes every sale. |
| The checker joins a patch from an announcement to a later version with cells (seed 9112). | Yes | It changes the model's base, and relaxes no check. |
| It extends a fenced gateway's lost days over linked days (seeds 9103, 9111 and 1044). | Looser, and right | It follows `getUnackedDays`, and widens only the days that may be flagged. |
| 1559285d makes a later waiting sale of a cleared day a new gap. | Yes, by reading | It only adds a gap, which a second clearing ends. |
| bdfcd605 derives a same-day void again at an adoption with lanes. | Yes, by reading | The disk then derives what an empty one would from the same replay. A trimmed read of the outbox keeps at least one entry. |

That reader also read the changes from f149b4ce to e90a318b in group sums, scans, sub-queries, coverage, the change feed's buffers and tables, the gateway, its uplink and the relay, and found no other defect.
That was a reading, with no fault run. It left out the packages and the sign-in protocol. In the table of sign-outs and store lists it found [an older bug](single-sign-on.md#sign-out), and fixed it. The two fixes above have had no second reader.

## The last changes for 0.6.0

This continues [the reading up to 872e0a20](second-reading-of-final-tests-for-0.6.0.md). I am a second reader (a model), and wrote none of the changes. The last commit that I read is d4619b02.
I ran the gateway's tests of 872e0a20 with `-short` and their old harness against the new code, and each old body that a row calls passing or failing. Other verdicts are from reading.

### An open bug lost its test

Each old input still fails, and is now a marked test with a row in the README.

| Change | What still fails | Marked test |
|---|---|---|
| e46980c69 adds the standby's poll to the test of a failed direct post. | Without a poll, the sale's day is exact without the return. | `gateway.TestLossFlagsAFailedDirectPost` |
| e629dc9b3 keeps the outboxes' verdicts in the test of totals after a resolved rejection. | Without them the sale counts twice on a flagged day, and the totals never agree. | `gateway.TestTotalsVerifyTheDayOfAResolvedRejectionAfterALoss` |
| 6f2bd2e1d lists the other store in the tests of exports, and deletes that of a chain's journal. | Unlisted, the days are flagged although nothing is lost. That was one order of rows, and is now every order. The flag is the safe choice. | `watch.TestExportWithAnUnlistedStoreIsCovered` |
| 7425e2dc0 gives lanes to three successors of a missing journal. | Without lanes, each later day is a false gap. All three passed before. | `watch.TestFileWithAShortNumberOrIDSucceedsAMissingJournalWithoutLanes` |
| 3c2720e05 sends a `transaction_count` in the test of a lost reported return. | Agreeing amounts leave two false gaps. The flag is the safe choice. | `gateway.TestAmountsEndTheGapOfALostReportedReturn` |

### Lighter, and justified

| Change | Reason |
|---|---|
| Two tests of dates within ids have a second day. | The old inputs flag the whole window, since one day's ids can be a counter. The marked `TestDateWithinTheFirstUnknownIDNarrowsTheFlaggedDays` has that false flag. |
| `TestReplayWithoutEstimatesFlagsAResolvedRejection` and `TestWindowRaisedBeforeTheUpgradeMovesNoRefund` simulate the upgrade. | The old bodies fail, but their gateway had this release's state without its marks or edits, which 0.5.0 cannot leave. The new ones require the flags, and the remaining cases are marked. |
| `TestCloseWaitsForTheLastReceipts` closes a day that has ended. | The old body fails, since it required the bug: a close that the gateway refuses cut a receipt. Both assertions remain. |
| The revocation tests write the reserved name, and one is removed. | Its input now equals the test's for 0.5.0. Two old bodies fail, because other users must then sign in again. The manual and the changelog say so. |
| fccf8a30e expects another subject's earlier token to be refused before the loss too. | Only after a revocation without subjects. It costs a sign-in, and ends a leak. |
| A resubmission is repeated in two tests and the model of doubts. | The server repeats it too, and a refusal saves nothing. The model's oracle still judges the day. |
| `TestStoreThatInitRemovesAfterALossIsExpected` fixes the order of two events. | The omitted order gives an intended refusal. No test of this scenario pins it. |
| The survivor's test waits for the fixture's timeout, not 3 s. | The old body passes. The new one adds a restart and a second loss. |
| `TestLateUploadEndsAnAdoptedSilenceOnlyIfItFillsIt` is marked again. | Its fix ended a true gap, and was undone. It has a row. |

### As strict

| Change | Reason |
|---|---|
| `TestFormerReplicaReplacesNoHistoryOfANewGateway` is merged with the marked test. | All three scripts now require the right answer instead of a refusal. |
| The fault checker ignores `history_id` when it compares states. | The field is new and comes from the grant. Every earlier field is still compared. |
| The gateway's harness names protocol 2, and a sign-off for a claim ahead of the clock. | Protocol 1 implied that sign-off. The old harness shows no failure beyond those above and the marked ones. |
| The tests of a renamed lane, a rotated copy, an early close, a copy of a copy, a deleted return and an open day's rejection have other inputs. | Each old body passes. |
| The random takeovers have late voids, and the watcher's histories new steps. | The old takeover model and its pinned seeds pass. The histories have fewer gaps that could hide a loss. |

### Not stated in the commit's message

- 45dd07b8c lifts the survivor's timeout of 3 s.
- fb4b68448 drops the longer delay from the test of a pending receipt, and puts a restart before the renamed lane's return. dd32c572a puts one before the rotated copy.
- 6f2bd2e1d also lists the other store in `TestChangedStoreValueInAJournalOfTheWholeChainIsNoticed`, and makes a file that is ordered by store wait for the mapping.
- e629dc9b3 gives the marked `TestReplayFlagsAResolvedRejectionOfAnOpenDay` another input, which is harder.

## The changes after d4619b02

Another second reader (a model), who wrote none of them, read each change to an existing test or to the checker from d4619b02 to 3f5223c6. None hides a bug. Verdicts are from reading, unless a row names a run.

| Change | As strict? | Reason |
|---|---|---|
| 7edb3976f: `TestRestoredStoreIsPartialUntilItsGatewayReconnects` expects an inexact first day for its old input. | Yes | The old expectation [required a bug](../bugs/mismatched-refund-leaves-sale-day-exact.md). The case without returns keeps every old assertion, and the other now requires the flag. Only the first compares that day's cents, since `requireDay` does so for exact days. Both passed. |
| 441cc9c13: `TestUpgradedGatewayKeepsItsGapsAndUsualHours` expects an inexact day 2 after the upgrade, for its old input. | Yes | A run that logged the lost afternoon showed 12 returns, 3 of them of day 2's sales, so that day was wrongly exact. The case without returns keeps the old assertions, and both passed. |
| e28994442: the fault checker accepts flags on the two windows before totals that differ in refunds (seed 1). | Looser, and right | That is the documented rule, and no check of an amount changed. The cause needs such a reply, and lapses when its day is resolved. It trusts the gateway's reply and does not require the flags, so the checker finds neither a wrong difference nor a missing flag of this rule. It also excuses those windows while that day is unverified for another reason. |
| Its planted error of a window without a loss deletes the new cause too. | Yes | The planted history must still be refused. |
| 7625b6e04 plants the error of a category's move in the answers after the move too. | Lighter, and right | The answers before it may all omit that category, and then nothing was wrong. The test no longer shows that the checker notices the error in those alone. No check of the product changed. |
| 3f5223c68 upgrades the directory in the test of a late relay, instead of setting `UnmarkedThrough`. | Yes | The old body failed in a run, since it has no `unmarked_time`. That is the state of a disk that 0.5.0 never ran on, which the new rule exempts. The expectations are the same. I did not test a takeover onto such a disk. |
| 90e0ad99d deletes the marked `TestTakeoverBeforeThePeersPollFlagsAFailedDirectPost`. | Yes | `TestLossFlagsAFailedDirectPost` has the same body and mark. |
| 6a8d08f59 gives the tests of busy stores more clock resolutions, and one of them a random offset. | Yes | Both keep the second and the minute, and their assertions. The offset's draw changes how the receipts are split between terminals. |
| 536a1500e replaces the resolution of 15 s with 13 s, which its message does not state. | Yes | The old input passed. The 10 s and 30 s cases cover ticks that divide a minute. |
| f727f7db5 runs at most 13 tests of a package at once. | Yes | No timeout, seed or workload changed. It [lowers the contention](../bugs/fault-cases-time-out-on-a-slow-machine.md) on 26 or more cores, and no run has shown that to be the cause of the two timeouts. |

The other commits only add tests or cases.

## The two changes to the fault checker, read again

A further reader (a model), who wrote neither, agrees with both verdicts above.

| Change | As strict? | Reason |
|---|---|---|
| e28994442 | Looser, and right | The cause has the documented days, starts with the request, and excuses only `UNVERIFIED`. It lacks the manual's exceptions for an imported day and a missing lane, but those occur only at the paired store, where any day may be unverified. It never expires: it applies again if its day is later unverified or cleared for another reason. |
| 7625b6e04 | Lighter, and right | Only the planted error changed. On the sampled answers of seed 6203, the unedited history had no violation, the old edit 2 of `answer` in 7 answers, and the new one 19 in 46. The checker uses an answer's revision only to choose the catalog, so those come from the move. |
