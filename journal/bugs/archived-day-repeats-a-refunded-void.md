# A second failback repeats the refunded void of an archived day

- **Found by** the randomized failover test, at seed 1066.
- **State.** Open. No fix was built.
- **Symptom.** A standby with a damaged log took over after 16 days, and a day before the replay period stayed unverified. The reduced test also adds the voided sale and its refund a second time, under that flag.
- **Cause.** The disk's first failback archived the sums of a deleted day, with a void as a refund. The replay cancelled that sale instead, and the ledger rebooked it. At the next adoption, `recoverArchivedSales` takes the archive minus the log for deleted sales, and `RecoverDeleted` adds those to a balance that already has the rebooking. Lanes undo this if their cursors still cover the day. Log damage discards the cursors.
- **Wrong guesses.** That the damaged record was of that day: a test with only that passed. That two failbacks suffice: they flag the day and repeat the void only until the lanes report.
- **Considered, not built.** Subtracting the rebookings. If the archive has the log's booking instead, that would hide a deleted sale which no cell has. The archive does not say which booking it has.
- **Tests.** `gateway.TestSecondFailbackKeepsAnArchivedDayWithARefundedVoid`
