# An earlier owner of its id resolved a waiting void

- **Found by** an author of the fixes of 0.6.0 (a model), with seeds 2001, 2043 and 2091 of the failover model with doubts. They passed while [a missing lane delayed the deletion](missing-lane-keeps-raw-data.md); why is not traced.
- **Symptom.** The tills' numbers wrapped. A void overtook its sale in a replay, and waited, since the id had only a distant owner. A sale from 14 days earlier with the void's own id then removed it from the rejected list. Its day was exact without the refund.
- **Cause.** `isCorrectedBy` ruled out only a later owner that is over a window away.
- **Fix.** For a waiting void, it rules out an earlier one too.
- **Test.** `gateway.TestEarlierOwnerOfItsIDResolvesNoWaitingVoid`
