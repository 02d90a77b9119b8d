# A clearing ended a gap before its correction left

- **Found by** `faultcheck local --doubts --seed 6 --faults 110`, at an unreliable store without lanes. It is the symptom of [seeds 9132 and 9134](../decisions/cleared-days-and-waiting-sales.md).
- **Symptom.** For one version, a cleared day was `complete` without a saved sale whose total was negative. It was unverified, so no answer was exact. In a store, that lasts until the next hourly release.
- **Cause.** [The earlier fix](clearing-keeps-negative-correction.md) lets a clearing release such a correction, but only a run of the fold does that. `DELETE /v1/gaps` ended the gap at once, and listed as withheld only the days with late transactions since the last run. The earlier fix's tests settled right after each clearing. A clearing through an aggregator already listed all of its days.
- **Fix.** A clearing lists each unproven day that it clears as withheld, until the next run.
- **Rejected.** Listing only the days with a waiting negative sale or void. The mark would show that the day has one.
- **Cost.** After a loss, a day that is cleared at the gateway is `complete` up to an hour later.
- **Test.** `gateway.TestClearedUnprovenDayIsWithheldUntilTheNextRun`
