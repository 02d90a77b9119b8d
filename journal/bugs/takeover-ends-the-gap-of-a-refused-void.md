# After a takeover, amounts alone end the gap of a refused void

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** A till posts a void of day 0's sale directly on day 1, and the gateway refuses it. After a takeover, totals of both days without a `transaction_count` make day 0 exact with the voided sale.
- **Cause.** The successor took each lost entry for a return, since [lanes replay their voids](damaged-rejected-list-ends-a-refunds-gap.md). No lane replays a direct post.
- **Fix.** Each lost entry can be a void, as after damage.
- **Rejected,** not built: marking the day of such a void as having a source outside the lanes. That mark never ends, so a later takeover would flag the day even after a lane has delivered the void.
- **Cost.** After a takeover, two such gaps within one window need the `transaction_count` of the later day. `gateway.TestTotalsOfASalesDayEndNoGapOfALostReportedReturn` expected amounts to suffice, and now sends the count too: its successor has the same input as that of the void.
- **Test.** `gateway.TestTotalsWithoutACountEndNoGapOfARefusedVoidAfterATakeover`
- **Open.** The marked `gateway.TestAmountsEndTheGapOfALostReportedReturn` shows that cost.
