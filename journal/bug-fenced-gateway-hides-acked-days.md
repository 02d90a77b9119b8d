# After a central restore, a fenced gateway hid its acked days

- **Found by** an independent tester (a model). Days that only it held were complete and exact.
- **Cause.** It reported the days after its acked version, which the restore had lost.
- **Fix.** The refusal carries the epoch that has written. If that shows a restore, the gateway compares its days with the central ones. Comparing at every fencing was rejected: it would list each day that the winner's returns have revised.
- **Cost.** One optional protocol field. An aggregator of an earlier release omits it.
- **Test.** `uplink.TestGatewayFencedAfterACentralRestoreReportsItsLostAckedDays`
