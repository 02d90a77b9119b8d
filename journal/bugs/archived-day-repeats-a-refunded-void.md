# A second failback repeats the refunded void of an archived day

- **Found by** the randomized failover test, at seed 1066.
- **Symptom.** A standby with a damaged log took over after 16 days, and a day before the replay period stayed unverified. The reduced test also adds the voided sale and its refund a second time, under that flag.
- **Cause.** The disk's first failback archived the sums of a deleted day, with a void as a refund. The replay cancelled that sale instead, and the ledger rebooked it. At the next adoption, `recoverArchivedSales` takes the archive minus the log for deleted sales, and `RecoverDeleted` adds those to a balance that already has the rebooking. Lanes undo this if their cursors still cover the day. Log damage discards the cursors.
- **Wrong guesses.** That the damaged record was of that day: a test with only that passed. That two failbacks suffice: they flag the day and repeat the void only until the lanes report.
- **Fix.** The archive also has the number of sales, cancelled ones included, which is the same for either booking. A day of which the log has that many is not recovered from the archive. If the log has only a part of the day, the rebooked refunds are left out of the recovered sum.
- **Considered and rejected.** Only subtracting the rebookings. The archive does not say which booking it has, so the flag must stay, and a whole replay would leave it too.
- **Cost.** If the log has a part of the day and the archive has the log's booking, the recovered sum is low by those voids, under the flag.
- **Tests.** `gateway.TestSecondFailbackKeepsAnArchivedDayWithARefundedVoid`
