# After a central loss, two gateways wrote in one epoch

- **Found by** an independent tester (a model). Neither was fenced, one's pushes were acked and ignored, and a day was exact with half of its sales.
- **Cause.** Empty aggregators granted an epoch that an offline gateway still held, and a push did not name its process. With a higher epoch, that gateway overwrote the other's state instead, and the other reported only its unacked days.
- **Fix.** A summary names its writer, and a replica fences another one in the same epoch. A fenced gateway then compares all its days with the central ones. So does one that began on empty aggregators, if it had acks before or the winner's recording starts earlier.
- **Rejected.** Comparing with the promise's claimant would fence the winner of two concurrent claims at the loser's replica. Refusing a push below the held version misses two writers that advance in step.
- **Limit.** A gateway that restarts between writing to the empty aggregators and being overwritten has forgotten the loss.
- **Cost.** 10 bytes in each summary. It needs both gateways and the aggregators upgraded.
- **Test.** `cases.TestSecondGatewayAfterACentralLossIsFencedAndListed`
