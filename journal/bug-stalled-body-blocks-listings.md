# Some stalled clients were not cut off

- **Found by** an independent tester (a model).
- **Symptom.** Two stalled resubmissions blocked the gateway's listings for 2 minutes, and a batch that stalled in its
  first 64 KiB stayed as long.
- **Cause.** Only the rest of a large batch had a deadline, and a listing read its body while it held a permit.
- **Fix.** Every body is read with a deadline of 10 s for each read, before any permit is taken.
- **Cost.** None measured.
- **Test.** `server.TestStalledBodyIsCutOffAndBlocksNoListing`
