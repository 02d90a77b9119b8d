# A replayed void changed net sales

- **Found by** an independent tester (a model). The lost gateway had refunded a late void, and the replay cancelled its sale as well: 9,300 for 10,000, for good.
- **Cause.** The replay guesses from the void's time, and a negative excess was dropped.
- **Fix.** Control totals that agree with the disk's own sums prove a whole replay. The difference is then released with its sign, down to the day's voided amounts. The upgrade computes those for an earlier release's quarantine (`TestUpgradeGivesAnEarlierQuarantineItsMargins`).
- **Fix, before those totals.** A shortfall that the guessed cancellations explain is added to both sales and refunds, as if that much of them were refunds. Net sales are then the replay's, and no adopted sum falls. Control totals take the offset back. Before, a shortfall of one basket also hid all of the day's unreleased sales.
- **Failed.** Allowing every cancellation to explain a shortfall turned the baskets of a damaged log into refunds (`TestDamageIsNeverSilent`). Only one that arrived after its sale's hour had closed is a guess. One of 100 load seeds then had too high net sales, probably because log damage had lost the refund of a deleted sale, so such a log gets no offset (`TestLostRefundOfADeletedSaleIsNotTakenForAGuessedCancellation`).
- **Cost.** A shortfall can also be a missing basket or the returns desk's journal, and no rule can tell. A replay that lacks less than the guessed cancellations therefore moves a gap day's net sales by that much, until the rest arrives. The documented whole replay was given priority. Two more margins in the checkpoint.
- **A fault of that fix.** In 1 of 100 further load seeds, a rebuild after a replay added 6,374 cents of refunds and no sales. The void was dated just after midnight, so the cells had its refund on the day after the sale.
  The replay had compared both days together, but the rebuild forgot that, and the offset booked the refund again. Each guessed cancellation now joins its two days. That seed and 100 new ones pass.
- **Test.** `gateway.TestControlTotalsCorrectAVoidThatTheReplayDecidesOtherwise`, `TestReplayedVoidKeepsNetSalesWithoutControlTotals`, `TestReplayedVoidThatWasUnreleasedHidesNoOtherSale`, `TestControlTotalsTakeBackTheOffsetOfAVoid`, `TestReplayInPartsKeepsNetSalesBesideACancellation`, `TestReplayedVoidOfTheNextDayKeepsNetSalesThroughARebuild`
