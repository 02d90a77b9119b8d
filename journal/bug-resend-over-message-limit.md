# A history over 128 MiB never reached empty aggregators

- **Found by** the developers (models), by reading. With 1,700 dense days, 155 MiB, a gateway never got an ack, so its new sales never arrived either.
- **Cause.** A version is joined from one message, and after a central loss every day differs.
- **Fix.** The gateway sends the latest 64 MiB as a version of its own, which lists the other days as withheld, and repeats that. It first saves that version's number and digest. Otherwise it would take the partial state for another disk's after a crash, adopt it and delete its own days.
- **Rejected.** Sending expired days summed helps only at the default retention. Collecting several messages at the aggregator needs a new protocol, and unbounded memory.
- **Cost.** A checkpoint and a read of the remaining days for each part. No protocol change.
- **Test.** `uplink.TestHistoryOverThePushLimitLeavesInParts`, `gateway.TestReservedVersionIsInTheHistoryAfterACrash`. `links.TestHistoryReachesEmptyAggregators -history-days 1700` runs the full size, in about a minute.
