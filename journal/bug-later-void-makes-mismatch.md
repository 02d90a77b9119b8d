# Gateway: later void makes mismatch

- **Found by** an independent tester (a model). Voiding a return on a later day, or a released sale before the tills'
  report, made a lasting `control_total_mismatch`.
- **Cause.** The ways in which tills may count voids lacked both.
- **Fix.** The daily totals keep the later voids of returns and of released sales, which control totals may have or not.
  The upgrade adds them from the log.
- **Cost.** Three fields in the checkpoint. Totals that have only some of one day's later voids can still differ.
- **Test.** `internal/gateway`: TestLaterVoidOfAReturnKeepsItsDayVerified,
  TestLaterVoidOfAReleasedSaleMayBeLeftOutOfItsTotals.
