# Gateway: later void makes mismatch

- **Found by** an independent tester (a model). Voiding a return on a later day, or a released sale before the tills'
  report, made a lasting `control_total_mismatch`.
- **Cause.** The ways in which tills may count voids lacked both.
- **Fix.** The daily totals keep the later voids of returns and of released sales, by time, and control totals may precede any of them.
  The upgrade adds them from the log.
- **Cost.** A list in each day's totals, by 10 minutes. A first fix kept only sums, and a tester showed a mismatch
  at the second later void.
- **Test.** `internal/gateway`: TestLaterVoidOfAReturnKeepsItsDayVerified,
  TestLaterVoidOfAReleasedSaleMayBeLeftOutOfItsTotals.
