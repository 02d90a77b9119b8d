# A takeover forgot the early close of a withheld day

An independent tester (a model) found it, in the [first fix](takeover-forgets-an-early-close.md).

**Symptom.** A day closed at 00:10. One late sale of 4242 cents and a partial return followed, then a takeover and an idle day. The day rose by that one basket.

**Cause.** The adoption took each withheld day in its late window for an open one. A version also lists a closed day for a pending refund, a late upload or a cleared gap.

**Fix.** Only a reserved hour shows that such a day is open. Every other ended day in its window is unforced. The successor still does not close a listed day, so an open one keeps its reserve.

**Considered.** Taking a day that awaits a posting for closed misses the upload, the cleared gap and a sale that follows the version.

**Wrong guesses.** The first fix rejected this rule, since a reserve in a day cell lists no hour. But a replayed reserve has k buyers and needs no force: stores with 12 to 40 buyers, 4 an hour, stay complete after a night takeover.
A late upload leaked nothing without lanes, nor if an outbox replayed it. The test loses that outbox.

**Cost.** If such a day was open, its reserve is not replayed and the store goes idle, under k late sales wait for the next trading day or a local settle.

**Tests.** `gateway.TestIdleReleaseAfterALossWithholdsASaleOfAClosedAndListedDay` fails for all three causes without the fix. `gateway.TestIdleReleaseAfterANightTakeoverCompletesADayWithoutAReservedHour` guards the ordinary night.
