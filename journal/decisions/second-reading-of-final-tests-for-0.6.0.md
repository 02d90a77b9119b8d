# Second reading of the final test changes for 0.6.0

This continues [the second part](second-reading-of-later-tests-for-0.6.0.md). I am a second reader (a model), and wrote none of the changes.
I read the diff of existing tests, models and checkers from 9ed89b7d to 872e0a20. A verdict is from reading unless it names a run.
Six inputs that had left their tests, or were excused, still fail. Five give false flags, and one accepts a revoked user's token.

## Lighter, and an open bug lost its test

| Change | Repair |
|---|---|
| `TestReturnOfAnUndatedIDFlagsOnlyItsSalesDay` was deleted with its mark. Its successor requires the wide flag, and its end after the remedy. | The input does not determine the day, but the other days are still flagged for nothing. The test is back, marked. |
| `TestDateWithinAnUnknownIDNarrowsTheFlaggedDays` got 20 ids of the till before the return | Its old input flags four days instead of two. It is the marked `TestDateWithinTheFirstUnknownIDNarrowsTheFlaggedDays`. |
| `TestTakeoverAddsManySmallRefundsBesideARefundedVoid` lost its mark, and runs only with verdicts in the outboxes | Without them the day is still a gap, which the README said and no test showed. `TestReplayAddsManySmallRefundsBesideARefundedVoid` is marked. |
| `TestRevocationWithoutSubjectsOutlastsTheUserData` lost its mark, and writes the command's new reserved name | That is right for this release's command. 0.5.0 writes the name alone, which is the marked `TestRevocationByAnEarlierReleaseOutlastsTheUserData`. |
| The fault checker's operator clears a rejection's day that stays a gap before a cleared one | That is a false gap, not an error of the model. The allowance is narrow, and stays so that long runs can find other bugs. `TestTotalsEndTheGapOfALostRejectionBeforeAClearedOne` is marked. |
| The test of a journal that returns to its header names a copy `journal.2`, not `second` | None needed: its author marked `TestEmptyCopyWithAnUnrelatedNameMakesNoGap`. |

## Lighter than needed

| Change | Repair |
|---|---|
| The watcher's fixture keeps the gaps of an unknown refund apart, so a test that expected no gap could not see them | `requireGaps` and `requireSaved` fail on them if they expect no gap. The package passes. Beside an expected gap, only the random histories and the tests of that rule check them. |
| The simulation of repeated losses accepted a missing store for good after a total loss | Only until a later version is acked or answered. 3,000 seeds from 900000 pass, and it still catches its planted bugs. |
| Seed 109032 of the skipped move was replaced by two that need the fix | It runs beside them, and passes. |
| The rotation of a journal with only omitted receipts appends a current one, since an appended old one is misdated and makes a gap | Right, but no rotation had only omitted receipts any more. `TestRotationOfAJournalWithoutACurrentReceiptMakesNoGap` has, and passes. |

## Lighter, and right

| Change | Why, and what remains |
|---|---|
| c3353f36: the checksum of refunds may fall on a flagged day with an imported return | Cells have no ids, so that return can stand for a lost one. Cents and units may not fall, and the baseline is kept, so the checksum must be back when the flag ends. Other days are as before. |
| 3ba94a21: after a late bundle, only the trading store's shard must keep its replica | The old test required the bug. It now also requires the retired store's move, and both stores' figures. `TestEachShardKeepsItsLatestReplicasInUse` checks the other shards. |
| A refund of a missing lane no longer has to revise its sale, nor retention to wait | Both old tests required a wait without a bound, against the retention. The new ones require the deletion, and a flag that outlasts a power loss, totals and eviction. The day was exact, and is now a gap. |
| The new simulation forgets the claimants of epochs at a loss | Its gateways save no epoch, so they can claim a lost one again. It still compares each answer with what was sent and acked, but cannot show an epoch that is granted twice across a loss. |
| A remote settle no longer closes the current day at midnight, in the privacy model and `TestRemoteSettleForcesNothingWhileTheStoreTrades` | The rule changed to what the manual said. The test requires that nothing leaves then, and the same 20 baskets after the next settle. The model has a new check. |
| The checker requires no sale of a paired store's first open day | Only in a partial answer, while the store has recorded nothing. The upper bound stays. |
| The checker misdates no line while a relay's manual clock shows the day before | A manual clock has no monotonic one. That a relay on a system clock dates such a line rightly is from the code, and the checker does not show it. |
| `TestStartUnderAWrongClockLosesNoReceipt` no longer requires that nothing is saved under an unchecked clock | That wait lost overwritten exports. Each receipt must still be saved once, and without a gap. |
| One watcher history in nine no longer edits `receipt_scope` | Its lanes share numbers, which only the default scope allows. The others keep the edits. |

## As strict, or stricter

| Change | Note |
|---|---|
| `TestVoidWithAnUnknownOriginalWaitsForTheWindowBeforeIt` | Both sides of the boundary move by one day. |
| `TestRefusedDirectPostFlagsItsDay` | Its old case is one of seven. |
| The fault checker forbids every reused revision; the estimate test requires equality; the full-disk annotation test checks the lines | Stricter. |
| The dashboard's tests require ≈ on open days, and one reworded remedy | The amounts are the same, and a finished day must have no ≈. |
| The checker's operator replays the journal where right totals differ before the outboxes' replay | It is the manual's step. A difference after it, or on a later day, still fails. |
| `TestCopyOfAStoppedGatewayIsNoGap` claims the epoch after its saved one, not 1 | As a real start does. |
| The copies in `TestManyWatchedCopiesInABusyStoreFlagTheirDay` have other numbers | Otherwise the new rule for ids would pass it without the rule that it tests. The remaining case of few copies is marked. |
| The takeover tests of refunded voids | Those that passed before now run with and without verdicts. |
| The generators of `changes`, the watcher, the full outbox and the doubts have new steps | Their seeds give other histories. No check was removed. |
| The fixture of `changes` sends an expired day whole; the test of a dropped quarantine adds the replay's refunds to the received totals | As a gateway does. The quarantine's old case has no refund, so its input is the same. |
| The snapshot's golden file is version 6, and the unknown version 7 | Version 5 has its own test, which compares every byte. |
| `TestReplayFlagsALineThatItsEstimatedArrivalMisdates` now requires a flag for claimed lines that the lost gateway lacked | Its case without a flag remains, with lines that were saved. |

Every other mark was removed from a test whose input and expectation are unchanged, or only extended.
