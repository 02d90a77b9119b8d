# Second reading of the tests that changed for 0.6.0

A test that is itself wrong may only be replaced by one as strict, and someone who did not write the change checks that.
I am a second reader (a model), and wrote none of the changes. I read the diff of each existing test, model, checker and
harness from 35c90a62 to 953e54cd, and the allowances of the new recovery and simulation models. `internal/importer` and
`internal/feed` were left to another reader. No benchmark's audit changed.

I found no lighter check that hid a wrong amount or a dropped flag. One raised limit hid
[a bug in the register's traffic](../bugs/register-traffic-grows-during-restarts.md).

## Lighter than needed

| Change | Verdict | How I checked it |
|---|---|---|
| `recovery.TestRandomLossesLowerNoAmountWithoutAVoid`, after seed 299: a withheld day's refunds paid may fall | The first check was wrong, but the second allowed any fall. **Narrowed** to the returns that a gateway released before it had their sales | With the first check, seed 299 fails on a day that is withheld and unverified. It passes with the narrow allowance, as do seeds 1 to 1,000 |
| The same test checked no exact day after a joint restore | **Narrowed** to the days of the lost lines and of those linked to them | The same seeds pass, with 203,484 checks of exact days instead of 114,573 |
| The register's simulation of nine members got a third of the fault rate and three times the event limit, after seeds failed | The **rate is restored**. The limit stays, and the bug has a marked test | With the full rate and twenty times the limit, seeds 0 to 400 keep every property; one of them passes 3,000,000 events. Seed 10547 does so with the lower rate too |
| `gateway.TestTransactionsDuringReleaseSurviveEveryFailure` accepts a refused batch that is saved whole | Stricter, since its hook never ran before, but nothing checked the new outcome. **Added** a retry, which must count once and leave the rejection's gap | It passes for each of the 16 failed writes |
| `gateway.TestExpiredDayIsAdoptedWithItsOriginalDigest` accepts a sale that it used to reject, and does not count it | Nothing required a flag. **Added** the day's gap | It passes |

## Other changes to what a test asserts or does

| Change | Verdict | How I checked it |
|---|---|---|
| The register's model uses current exclusions after a total loss | As strict: the model was wrong | `CommitPlacement` reads the node's own record. Seed 10988 fails without the change. Seeds 10,000 to 12,999 pass, and 10,000 to 11,999 with six members |
| `b1-stale-reader.txt`: `holds 1, answers 2` | Stricter: the query now starts before the repair, which is the scenario's subject | Read `describeStore` |
| `checkDeletion` and the real rule replace `dropForeignShards` | Stricter. `hasSkippedMove` suspends the durability check only in new tests, and the random one runs it at its end | Read each use |
| The planted bug with `p == nil` for `false` | As strict: `p` is never nil | Read |
| The fault checker and the query reference treat a withheld day with a reserve as open | As strict: both still require one exact answer, and the generator has the new input | Compared both with `describeDay` and the reference page |
| The checker's deferred marks and local tokens | As strict: a new counter, and setup | Read |
| `test/upgrade` adds 0.5.0 and keeps 0.4.0 | Stricter. 0.5.0 gets neither adjustment of earlier releases' reports | Read each use of both commits |
| The `settle` of 0.1.0 to 0.3.0 needs the local token | Lighter on compatibility, by intent. It requires the refusal's text, and then the same totals | Read |
| The upgrade tests in `test/faults/cases`, of bounds and of tokens stay on 0.4.0 | As strict: the same commit under a new name | Both rolling upgrades of `test/faults/cases` also passed once from 0.5.0 |
| Two tests require a mark on the days before a dead gateway's clearing | As strict: one more flag, and the sales are still compared | Read |
| `cases.TestClosedStoreWithLateSalesIsUnfinished` waits for the revision | As strict: the assertion is of a gateway that knows the date | Read |
| `gateway.TestReplayOfTwoWindowsEndsEveryFlag` expects no `no_transactions` gap | As strict: that gap was false | The store has 20 sales a day, and the threshold was already 30 |
| The gateway's tests of a superseded mismatch, an adopted rejection and a malformed void | Stricter: more days flagged, or for longer | Read |
| `gateway.TestUnreleasedSalesOutliveTheWindowOnlyAsSums` ignores trailing zeros | As strict: they hold no basket | Read |
| `balance.TestDeletedUnlinkedReturnKeepsItsRefundOnTheSaleDay` marks days as released | As strict | An adoption makes the same call |
| `uplink.TestFencedGatewayReportsOnlyItsUnackedDays` | As strict: exact days for each report, and all of them on a new connection | Read |
| The tests of remote callers and of invalid lines | Stricter: no caller gets the shopper id, and unacked cells get 503 | Read |
| Three tests of the outbox shorten the retention, or set a size limit, to cause a deletion | As strict under the new rule that a full disk deletes only what the limits allow, which has its own test | Read |
| `sums.TestPreparationEndsAtTheFirstChangeThatIsNoCorrection` | Stricter: a moved product must keep the group, with the same reads | Read |
| Two removed marks of known bugs | Stricter | Read |
| The remaining files | As strict: new cases, signatures, fixtures, golden formats and one message | Read |

## Long runs

At 376a7f8f, seeds 1 to 1,000 of `recovery.TestRandomFailoversKeepEveryProperty` and of
`recovery.TestRandomLossesLowerNoAmountWithoutAVoid` pass.

## Left as it is

- The model of losses ends without a settle, so it does not check that the returns of its last withheld days come back.
- The register's model drops the exclusions at a signed edit, and an aggregator now keeps them. The simulation does not cover that rule.
