# A closure with a few transactions hid a later outage

- **Found by** an independent tester (a model). After a refit of five weeks with 2 pickups a day, a whole day's till outage was an exact 0.
- **Cause:** Closure days with a transaction were reference days, so the usual count fell from 200 to 2.
- **Fix:** Only trading days are references.
- **Cost:** None.
- **Test:** `gateway.TestClosureDaysAreNoReferenceDays`
- **Failure:** The fix left the fault checker's model on the old rule, so `TestPromisesHoldUnderFaults` failed. The first disputed gap was a real till outage of two trading hours, with a usual count of 34, or 28 with a closure as a reference. The model now has the new rule.
