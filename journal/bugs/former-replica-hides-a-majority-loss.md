# A replaced node's outdated copy hid a majority loss

- **Found by** an independent tester (a model).
- **Symptom.** A repair had replaced a dead node. Its successor missed an ack, the other two replicas lost their disks, and the dead node returned. A day was exact with 60,000 of 90,000 cents, at version 8 after 11.
- **Cause.** The [test for a majority loss](../decisions/majority-loss.md) added former replicas to the members that had a state. The two were "two of three", although they had never shared a quorum.
- **Fix.** Only former replicas that are a majority by themselves stand for every ack. The promise waits for each responsive aggregator's report, so that the order of the reports causes no refusal.
- **Cost.** If a placement skips moves, one replica stays, and one of the two former ones is down, the stores wait for their gateways.
- **Later.** [Two outdated former replicas](two-former-replicas-hide-a-majority-loss.md) needed a further rule.
- **Test.** `simulation.TestFormerReplicaHidesNoMajorityLoss`; 6 of its first 10 seeds failed before.
