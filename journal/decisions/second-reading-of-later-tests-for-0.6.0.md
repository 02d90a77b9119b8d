# Second reading of the later test changes for 0.6.0

This continues [the first part](second-reading-of-tests-for-0.6.0.md). I am another reader (a model), and wrote none of the changes.
I read the diff of existing tests, models and checkers from f2eeae53 to 9ed89b7d. Other readers had those of stricter privacy settings and most of the importer's.
A verdict is from reading unless it names a run. I found no lighter check that hid a wrong amount or a dropped flag.

## Lighter than needed

| Change | Repair |
|---|---|
| A node without a majority now refuses `allow_partial`. So `TestServerMatchesOpenAPI` and the conformance scenario expect 503, and neither validated a partial answer any more. | The OpenAPI test gets one from a restored cluster, and requires its empty rows and versions, and its unavailable stores. |
| For the same reason, the dashboard's outage test lost its checks of a view in which every store is unavailable. | The test of a central restore now has them. |

## Lighter, and right

| Change | Why, and what remains |
|---|---|
| The checker requires a paired store's progress above its last ack, not above either gateway's own version | A gateway that steps down can have a version that its peer never reaches. Each aggregator must still answer with a version that was not acked when the check began. |
| It compares an edit's revision with the highest answered one in every profile | An edit beside an excluded member takes two revisions. A needless revision between two edits now passes. I did not bound their count, since I could not show that a bound would not flake. |
| It lets a central restore reuse the number of an unsigned revision | Acknowledged edits directly precede each restore, so only repairs and exclusions are excused, and every later revision must still have those edits. No test shows what a client that has cached the lost revision does once an edit reuses its number. |
| It ignores `is_clock_ahead` when it compares two pushes of one version | The field describes the sender's connection, as the epoch does. |
| The doubts profile ends with unverified days, and its operator waits 20 s instead of 6 | The profile is new, so no earlier seed changed its verdict. It does not check that such days end, as its page says. |
| The crash beside two dead members lost its mark, and has three replicas instead of five | I ran five replicas on 0.5.0 and on c242bb1f, and both refuse the query. Only 0.5.0 serves its catalog there. The limits lacked that case, and now have it. |
| `TestSmallClockCorrectionIsNoPause` steps 29 s instead of 45 s | A step of 30 to 60 s is a false flag again, so that a suspension of that length is not missed. `TestForwardClockStepOfBothRelaysFlagsNothing` is marked. |
| The watcher's histories without faults no longer rewrite a journal that has no receipt | That equals a write and a truncation, which must be a gap. The profile with faults keeps the step. |
| The test of a truncation between two listings appends a later receipt | Its former input is the marked `TestTruncationOfAFileThatNeverHasAReceiptIsAGap`. |
| A replay of a rejected line without a confirmation time must flag its day, and no longer reject it | Nothing tells it from an accepted line. The test has three cases, and requires no flag before the takeover. |
| One prefix of a feed's cursor is accepted | It is the cursor that 0.5.0 writes, which has its own test. |
| The simulation skips the check of grants after a majority's loss | Only in the new tests of that loss, which still check each answer and catch three planted bugs. |
| Tests of mixed rules beside aggregators of 0.4.0 are deleted, and three upgrades no longer wait for readiness beside one | Such peers are refused. `TestTopRowsByABoundAreRightBesideTheFourthRelease` requires 503 on both sides, and then the right rows. |
| Each old `verify` needs the local tokens | The refusal's text is required, and then the same totals. It is an upgrade step. |

## As strict, or stricter

| Change | Reason |
|---|---|
| `requireNoQuorum` for `requireUnavailable` | An unconfirmed catalog alone would give its 503, so it also requires that no shard has a quorum. |
| The rolling upgrades start from 0.5.0 | That of five replicas now requires a recovery, and the acked state. |
| The repaired disk is copied to its peers instead of standing beside two empty ones | Every answer still comes from its files alone. |
| The full outbox refuses 40,000 bytes, not 4,000 | The shorter line fitted the allocated space. A new random test fills the disk with lines of up to 8,000. |
| The peers' barriers are blocked in the test of panics | The attempt that panics must now run. |
| The register's simulation of nine members | It has its first event limit again, and the marked test's limit fell from 50,000 events to 10,000. |
| Malformed peer messages state a version; status requests use the operator token | They again reach the code that they test. |
| The test of an offline store's stricter settings waits for any revision after the first | An edit can take two, and the cells are still checked. |
| A till's void of a timely sale of 0.5.0 with a watcher's id now requires a flag | Two new cases with a till's ids still require none. |
| The simulation of a majority's loss has options | Without them it draws the same numbers, so its seeds are unchanged. |
| The remaining files | Removed marks, new cases, exact lists for single flags, and signatures |

## The backup command of 0.4.0

I upgraded three aggregators of 0.4.0 on both documented paths: all together, and one at a time through 0.5.0.
On each, the command of 0.4.0 worked until the first edit and then failed, as the upgrade step says. The current one worked.
