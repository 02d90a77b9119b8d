# A shut store's whole earlier day counted against an unfinished day

An independent tester (a model) found it. One shut store of ten turned a morning's total change of -10% into -31%.

- **Cause:** A day without trade was known in every slot, future ones included.
- **Fix:** A closure day is cut at its release. A closed store sends nothing, so the coordinator passes the chain's time, and `CopyAtTime` cuts the day there. The median store's time alone was rejected: in a majority outage it would drop a closed store from a complete answer.
- **Cost:** One optional field in the sub-query. While a range has not ended, a shard with a closed store reads the current day without its preparation. Between an hour's end and its release, the closed store is one hour ahead of the others.
- **Test:** `TestShutStoreCountsOnlyTheHoursThatHavePassed`
