# Gateway: resubmitted conflict counts twice

- **Found by** an independent tester (a model). Two resubmissions with different suffixes counted a sale twice.
- **Cause.** A conflict that failed again got a second entry under its suffixed id.
- **Fix.** A failed resubmission updates its own entry. The record keeps the suffix's length, so the till's retry is a
  duplicate. Matching by content and id prefix was rejected: `1` and `12` can be equal sales.
- **Cost.** A flag and a field in the log; one index lookup a transaction.
- **Test.** `internal/gateway`: TestResubmittedConflictCountsOnce.
