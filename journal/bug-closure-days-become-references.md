# A closure with a few transactions hid a later outage

- **Found by** an independent tester (a model). After a refit of five weeks with 2 pickups a day, a whole day's till outage was an exact 0.
- **Cause:** Closure days with a transaction were reference days, so the usual count fell from 200 to 2.
- **Fix:** Only trading days are references.
- **Cost:** None.
- **Test:** `gateway.TestClosureDaysAreNoReferenceDays`
