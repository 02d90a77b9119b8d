# Removing a wrong closure left that day's outage an exact 0

- **Found by** an independent tester (a model). The day stayed exact until the gateway's next release, and for good after a new disk.
- **Cause:** A summary said nothing of silence during a closure, so an aggregator could only remove silence. A new disk took every unlisted day as explained.
- **Fix:** A summary has `silent_closures`. An aggregator lists those that are trading days in its catalog, and a new disk adopts them. Sending them as `no_transactions` was rejected by reading: two years of closed Sundays pass the limit of 102 ranges, and joining them would flag trading days.
- **Cost:** One range in the summary for each silent closure, and a second search for silence at each release of a store with closures. After five years with a weekly closure, an idle version took 2,965 bytes of WAL instead of 93; the search was not timed. A gateway or an aggregator of an earlier release lacks the field, so the gap then still waits for the gateway's next release. So do the adjacent trading days of a run that is long enough only with the closure's days.
- **Second fault:** A new disk forgot that control totals explained a closure day, so its removal made a false gap. An independent tester (a model) of the fix found that. A new disk now takes a closure that the adopted summary does not list as explained. It does so only if the summary has `revisable_since`, since an empty list of an earlier release can also mean that the field did not exist. `gateway.TestNewDiskKeepsTheControlTotalsOfARemovedClosure`
- **Test:** `query.TestRemovedClosureIsAGapBeforeTheGatewayKnows`, `gateway.TestNewDiskListsTheSilenceOfARemovedClosure`
