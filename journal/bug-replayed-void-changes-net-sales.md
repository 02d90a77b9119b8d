# A replayed void changed net sales (partly open)

- **Found by** an independent tester (a model). The lost gateway had refunded a late void, and the replay cancelled its sale as well: 9,300 for 10,000, for good.
- **Cause.** The replay guesses from the void's time, and a negative excess was dropped.
- **Fix.** Control totals that agree with the disk's own sums prove a whole replay. The difference is then released with its sign, down to the day's voided amounts. The upgrade computes those for an earlier release's quarantine (`TestUpgradeGivesAnEarlierQuarantineItsMargins`).
- **Still open.** Until those totals arrive, the day is a gap with the wrong net sales. A shortfall of a voided amount can also be a missing basket or the returns desk's journal, so lowering it without totals would delete acked data. Booking every void as a refund has the same ambiguity in net sales.
- **Cost.** None.
- **Test.** `gateway.TestControlTotalsCorrectAVoidThatTheReplayDecidesOtherwise`; expected to fail: `TestReplayedVoidKeepsNetSalesWithoutControlTotals`
