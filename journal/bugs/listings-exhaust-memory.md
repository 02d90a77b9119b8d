# Listings were built before their memory was reserved

**Found by** an independent tester (a model).

**Symptom.** 200 dashboards that polled 14.6 MiB of shared lists took a node to over 2,300 MiB, although each got a 304. 300 requests for the health of 24,000 stores took 6.8 GB.

**Cause.** The entity tag was the hash of the whole encoding, which was allocated before the reservation and without a permit. The store health was collected before any reservation.

**Fix.** Replies are encoded as they are sent. The lists' tag is a sum of stored hashes, so a 304 encodes nothing; the same load peaks at 345 MiB. The other tags hash a stream under a permit, which costs a second encoding for a 200.
The store health, the catalog, the replica totals and the estimates reserve by the number of stores or rows first. The replica totals had not been admitted at all.

**Tests.** `analyst.TestRandomRequestsAtTheLimitsStayWithinMemory`, `server.TestListingsAreRefusedBeforeTheyAreBuilt`.
