# The fault checker knew no cause for the flags of differing refunds

- **Found by** `TestPromisesHoldUnderFaults`, seed 1, at d4619b020.
- **Symptom.** `coverage`: store S5 had 60 unverified days, 2027-01-17 to 03-17, "without a cause".
- **Cause.** The checker's model, not the product. A stopped clock had made the gateway reject transactions of 03-18. The tills sent that day's totals before their replay, and `refund_cents` differed by 492,288,705. The next version had the mismatch and flagged the two correction windows before it, as [the new rule](mismatched-refund-leaves-sale-day-exact.md) says. Four versions later, after the replay, it had neither.
- **Fix.** A close whose reply differs in `refund_cents`, or in `transaction_count` by more than `footfall` explains, is a cause for the 60 days before its day. It holds only in versions that follow the request and have that day mismatched, unverified or cleared. With the three such closes of 03-18 to 03-20 added to the saved history, all 807 versions of S5 have a cause.
- **Rejected option.** A cause without an end, like the others: it would accept flags that outlast agreeing totals.
- **Cost.** The cause takes the differences from the gateway's reply, and does not require the flags. The planted error "window is unverified without a loss" deletes this cause too, which could otherwise explain the window.
- **Test.** `checker.TestDifferingRefundsAllowTwoWindowsWhileTheirDayIsUnresolved`, `checker.TestMissingSalesAreNoDifferingRefunds`
