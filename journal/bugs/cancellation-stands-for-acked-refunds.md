# A cancellation stands for acked refunds (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A takeover can delete, without a flag, returns that were imported before 0.6.0, if their day is still open and has cancellations of at least their amount.
- **Cause.** On an open day, a cancellation counts as a possible refund.
- **Control.** The test passed once with this change: no cancellation.
- **Test.** `gateway.TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas`, expected to fail.
