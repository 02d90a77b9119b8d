# A lost refund that is replayed after its sale is deleted leaves that day exact (fixed later)

- **Found by** a developer (a model), on real processes with a window of 4 days. A withheld refund of day 3 was lost with the disk, and a backup with its sale of day 0 was restored. After a replay on day 6 and agreeing control totals, day 0 was exact with net sales of 19,900 cents, for 19,835 (a return) or 18,900 (a void). A replay on day 4 is right.
- **Cause.** The refund now names an unknown id, and control totals end the `LOST_RETURNS` caveat regardless. A return is booked on its own day. A void without lines is rejected, and totals that omit it end that gap; the caveat then ends too if the day has another refund.
- **Not fixed.** Such a refund cannot be told from one whose sale was never recorded, and a gateway older than its window always has deleted days. A lasting caveat for each would make up to a window of correct days inexact for good. No fix was implemented.
- **Test.** `gateway.TestLostReturnThatIsReplayedAfterItsSaleIsDeletedKeepsACaveat`, `gateway.TestLostVoidThatIsReplayedAfterItsSaleIsDeletedKeepsACaveat`, both expected to fail
- **Later.** The marked tests pass: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
