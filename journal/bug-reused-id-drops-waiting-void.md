# A reused id dropped a void that waited for its original

- **Found by** an independent tester (a model), on real processes. The void's sale later counted, in an exact answer.
- **Cause.** Any saved transaction counted as the correction of the rejected ones with its id. A sale or return had that effect too.
- **Fix.** A void that lacks only its original keeps waiting, and becomes a conflict when that arrives, as in the other order of arrival. It is still replaced by a transaction with its `original_id` or, if it has lines, by a return.
- **Failure.** At first the entry of a mistyped `original_id` outlasted its correction, and a resubmission could void a later sale with that id. Another independent tester (a model) found it. A void with the same `id` and `time` is now the correction, so two different voids that share both still cannot be told apart: `gateway.TestWaitingVoidSurvivesAnotherWithItsIDAndTime`, expected to fail.
- **Not changed.** Any other rejected transaction needs a correction, which a gateway cannot tell from a reuse of its id.
- **Test.** `gateway.TestWaitingVoidSurvivesTheReuseOfItsID`, `gateway.TestVoidWithACorrectedOriginalIDMakesNoGap`
- **Later change.** The guess that a void with the same `id` and `time` is a correction is deleted, and that test passes. The waiting void stays, and is no gap. If its original ever arrives, it becomes a `conflict` and a gap, and voids nothing by itself. So a correction now needs a resolve.
