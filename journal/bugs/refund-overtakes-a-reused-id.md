# A refund overtook the sale that reused an id

- **Found by** an author of the fixes of 0.6.0 (a model), for returns. The failover model found the void at seed 151, once a false flag of a lane edit no longer covered it.
- **Symptom.** After a takeover, a sale with a reused id was a `conflict` if its refund had arrived first through another lane. A void that arrived first took effect on the id's old owner, whose day was wrong and exact until the new owner arrived.
- **Cause.** A successor keeps three windows of raw data, so a refund finds an owner that an ordinary gateway has deleted.
- **Fix.** On a day with lanes, a void whose original is over a window and a day older waits as a gap, and is retried when its id arrives. A new owner takes the unlinked returns of its window from the other owners.
- **Incomplete fix.** A tester's load then found an exact day without a refund. Once the first owner is deleted, the next is saved without a suffix, while its return has gone to an owner in between. Such a sale takes its returns too.
- **Considered and rejected.** Letting that void wait without a gap, like one of an unknown id: a replay takes such a void for applied, and would delete a refund that the lost gateway had booked.
- **Cost.** A true void of so old a transaction needs a resubmission.
- **Tests.** `gateway.TestReusedIDCountsAlthoughItsReturnHasOvertakenIt`, `gateway.TestVoidOfADistantOwnerNeedsAResubmission`, `gateway.TestReturnThatOvertakesAFreedIDReachesItsSale`
