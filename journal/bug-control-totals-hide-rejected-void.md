# Gateway: control totals hide a rejected void

- **Found by** an independent tester (a model). The daily close ended the only gap of a void that was rejected as a
  conflict, and its sale counted in an exact answer.
- **Cause.** Totals need not count the void of another day's sale, and that sale's day was not listed.
- **Fix.** The entry lists its original's day, and totals do not end its gap while it is in the list.
- **Cost.** The operator must resubmit, resolve or clear it.
- **Test.** `internal/gateway`: TestControlTotalsDoNotEndTheGapOfARejectedVoid.
