# The backup of a gateway with a fast clock fenced its replacement

- **Found by** the developers (models), by reading, and shown on the protocol alone. The replacement had reached empty aggregators before the restore.
- **Cause.** A gateway takes a restored state that is released past its own last ack for a successor's, even if that time is in the future.
- **Fix.** A released-through time after the aggregator's clock orders nothing, so the histories decide.
- **Limit.** If the true time passes the fast one between the replacement's last ack and the restore, it is still fenced. Its status says so, and a restart ends it.
- **Test.** `uplink.TestBackupOfAFastClockDoesNotFenceTheReplacement`
