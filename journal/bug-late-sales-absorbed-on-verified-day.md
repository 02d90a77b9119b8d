# Late sales of a verified day vanished after a replacement

- **Found by** an independent tester (a model). They got 200, never counted, and made no gap.
- **Cause.** Control totals were compared with the larger of the adopted and the quarantined sums, which the late sales did not change.
- **Fix.** A day with a quarantined transaction must also agree with the disk's own sums.
- **Cost.** A partly replayed day needs a whole replay.
- **Test.** `gateway.TestQuarantinedSalesOfAVerifiedDayMakeAGap`
