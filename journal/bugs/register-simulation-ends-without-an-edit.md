# The register's simulation sometimes ended without an edit

- **Found by** a reviewer (a model), in 6 of 6,000 seeds with up to six members.
- **Symptom.** After a total loss and the death of one member, no edit committed.
- **Cause.** In the one seed that I examined, which had four members, the model was wrong. Its placement changes carried the exclusions of the last record from before the loss, and so excluded a live member beside the dead one. An aggregator uses its own record.
- **Fix.** The model does so too.
- **Wrong guess.** It was first taken for a fault of six members.
- **[Still open](register-traffic-grows-during-restarts.md).** With nine members, seed 10547 passes 3,000,000 events in 20 s of repeated crashes. Delayed reports of earlier incarnations, each of which restarts a recovery, are the likely cause.
- **Test.** `simulation.TestRegisterHoldsUnderFaults`, with `-first-seed 10988`
