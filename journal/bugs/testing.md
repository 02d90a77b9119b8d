# Bugs: Tests and benchmarks

## Benchmark oracle has old comparison rules

**The storm-hour benchmark reported right answers as wrong.**

- **Found by** a developer (a model), running the reference chain with 30 days: 13 to 20 of about 50 checked answers. CI had no test that compared a closed store's open day.
- **Cause.** The oracle had the rules of the previous release. It counted a closed store's whole earlier day against an open day, expected no release on a closure day, and looked for behind stores only in the range itself. It also panicked on a full page of rows that were ranked by a bound.
- **Fix.** The oracle follows docs/reference/queries.md and docs/concepts/coverage.md. A page's chain time is read before its snapshots, so one time between the last median seen and the page's own must explain all of its results.
- **Cost.** The oracle predicts no bounds. In a ranking by a bound, it checks that an omitted row belongs after the limit only where the bounds equal the value: on closed days, without a product filter.
- **Tests.** `stormbench.TestOracleAgreesOnTotalComparisons`, `stormbench.TestOracleChecksARankingByABound`

## Checker alarms at two gateway races

**The fault checker raised false alarms at two races of cloned gateways.**

The checker's maintainer (a model) found both on new seeds, and a developer who did not write the changes reviewed them.

- **Seed 500, `protocol`:** The old gateway pushed between the new one's restore and its first push, so `diverged` was the right reply.
  The checker now accepts it after that recorded order only. Test: `TestDeltaFromRestoredVersionDivergesOnlyAfterALaterPush`.
- **Seed 513, `missing_sales`:** The clone pushed one more version after the checker had read its ack, and that version cannot hold the other disk's sales.
  The checker now reads the clone's last version after it is killed. With that version, the saved history has none of its 19 violations.
- **Tried and undone:** Stricter checks of the caveats for lost returns and negative refunds raised alarms on 8 of 8 seeds. One was the checker's mistake, and the others are not traced.

## Checker old mismatch

**The fault checker expected a new disk to verify a day that it never replayed.**

- **Found by** a long run of the checker, at seed 201.
- **Symptom.** Gaps remained after a replay and control totals.
- **Cause.** The checker, not the product. A late sale had made a true `control_total_mismatch`. A central restore then postponed that store's scenarios for 33 days, so the next replay, on an empty disk, did not reach the day.
- **Fix.** Before a scenario, the till sends the control totals of gaps that are a week old. The checks are unchanged, but a disk's loss no longer meets such an old gap. An independent tester (a model) noted that, and the test's fault count rose to 145 to make up for the scenarios that a restore postpones.
- **Wrong guess.** The same run refused a caveat of negative refunds because no negative line preceded it. A return or void that arrives before its sale gets one, even if no released cell has a negative refund. That caveat is needless but safe: it only removes bounds. The new check no longer covers those caveats.
- **Test.** `checker.TestPromisesHoldUnderFaults`

## Simulation faults

**Two seeds failed through faults of the simulation itself.**

- **Found by** a model, in a run of seeds 700001 to 720000.
- **Seed 714966** never ended. An old disk's saved set had one member left after a move, and the fault injector looped to draw a second. The product is safe there: a set counts only if it equals a quorum's, and the node erases this one before it is ready.
- **Seed 704506** could not read a gateway's cells. The gateway had lost power within `PollRequest`, and the simulation still sent its push.
- **Fix.** The injector skips such a set, and a gateway without power sends nothing. No check changed.
- **Test.** Both seeds pass on commit bba488e with these two changes alone. Later changes give the seeds other runs.

## Slow transfer test ends at a repair

**The test of a slow transfer failed now and then.**

CI found it: `TestSlowTransferIsNotStalled` ended after 12.6 s of simulated time, and requires 20 s so that it outlasts the stall timeout. It failed in 1 of 60 local runs, and in 39 of 135 with a trace that changed the scheduling.

- **Cause:** The test was wrong. It ended when the remote replica had the version, and assumed that only the forwarded delta of 960 kB can bring it.
  That replica may also choose the third one for a repair, which sends stored blocks of under half that size. A trace of the queued messages showed this.
- **Wrong guess:** That the usual run carries several copies of the delta, and the short one a single copy.
- **Fix:** The test watches the status until the link has also carried as many bytes as the delta has. Its workload and limits are the same, and it watches at least as long.
  The new test passed 480 runs of 480.
