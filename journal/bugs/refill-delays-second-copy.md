# New sales had one copy until a wiped relay had the whole outbox

- **Found by** the developers, in the failover benchmark; an independent tester (a model) measured it.
- **Symptom.** With 30 days in the outbox and 50 Mbit/s, sales had one copy for 25 to 28 s.
- **Cause.** A vector needs each writer's entries in order, so a new sale could not overtake the backlog.
- **Fix.** While the peer lacks over 2,048 earlier entries, a till's batch is also pushed at once. The peer holds it in an annotation until it arrives in order. If its origin restarts or stops answering first, the peer adds it to its outbox as its own lines. In the tester's case, the first sale after the start now has two copies.
- **Considered,** and not built:
  - Adding every early line to the peer's outbox under a second writer. That outbox then has a return up to 30 days of lines before its sale, in every later replay, and a malformed line is listed twice. The fix has that cost only if the origin fails during the refill.
  - A new writer for the lines after the peer's return. It has the same order, and the peer no longer sees from the vector how far the relay's incarnation had come, which shows a rollback.
- **Cost.** Up to 16 MiB of early copies, and one more request for each batch during a refill. A batch of over 2,048 lines or 512 KiB can still get one copy. The status shows one copy until the refill ends, since the older sales have only one.
- **Test.** `relay.TestNewSaleHasTwoCopiesDuringARefill`, `relay.TestEarlyCopySurvivesTheLossOfItsOriginAndAPowerLoss`
