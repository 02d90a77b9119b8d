# New sales have one copy until a wiped relay has the whole outbox (open)

- **Found by** the developers, in the failover benchmark; an independent tester (a model) measured it.
- **Symptom.** With 30 days in the outbox and 50 Mbit/s, sales had one copy for 25 to 28 s. Their replies say so, and a loss in that time is flagged.
- **Cause.** A vector needs each writer's entries in order, so a new sale cannot overtake the backlog.
- **Considered,** and not built:
  - Sending new lines early under a second writer, and again in order. The peer's outbox then has a return up to 30 days of lines before its sale, in every later replay, and a malformed line is listed twice.
  - A new writer for the lines after the peer's return. It has the same order, and the peer no longer sees from the vector how far the relay's incarnation had come, which shows a rollback.
  - Holding early lines outside the peer's log until the backlog arrives. It keeps the order, but needs a rule for delivering them if the backlog never does. This is the one to try.
- **Test.** `relay.TestNewSaleHasTwoCopiesDuringARefill` is expected to fail.
