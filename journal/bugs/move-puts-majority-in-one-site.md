# A step of a move put two of three replicas in one site

- **Found by** an independent tester (a model).
- **Symptom.** A site was lost between two steps of `add-aggregator`, and half of the stores stopped.
- **Cause.** Each step paired the leaving and joining nodes by id.
- **Fix.** It chooses the pair that keeps the fullest zone smallest.
- **Test.** `placement.TestNoStepGivesAZoneASecondReplica`
