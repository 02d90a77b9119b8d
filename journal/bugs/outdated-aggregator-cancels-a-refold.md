# An aggregator that had missed an edit cancelled a refold

- **Found by** an independent tester (a model).
- **Symptom.** A store and one aggregator of three were offline while `min_shoppers` rose to 25. The store reached that aggregator first. The majority later served six hourly rows of 12 shoppers.
- **Cause.** An aggregator answers the first hello from its unconfirmed catalog. The gateway took that as current, and built a push, which marks its releases as sent. The aggregator refused the push, but the undo was gone.
- **Fix.** A gateway with unsent releases sends a second hello at once, and waits for its response. An aggregator already sends that only with a confirmed catalog, and else ends the connection.
- **Considered.** Confirming before the first response, which would delay every connection, and deny the time to a gateway that reaches no majority. A flag in the first response would always be set, so the format is unchanged.
- **Cost.** One more round trip and confirmation for a connection with unsent cells. It was not timed. An aggregator of 0.5.0 answers the second hello without confirming.
- **Test.** `cases.TestAggregatorThatMissedTheEditCancelsNoRefold`.
