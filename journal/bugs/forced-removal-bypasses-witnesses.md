# A forced removal bypasses the witnesses of a stop (open)

- **Found by** an independent tester (a model), who was asked to refute the [witnessed stop](../decisions/witnessed-stop.md).
- **Symptom.** Of five members, two witness a clean stop and are then cut off. The operator removes them with `--lost`, although they still run. The stopped member later boots from an image of that stop, and reaches only them. It accepts a revoked token, and versions fall. 0.5.0 fails too; the commit before the witnessed stop refused.
- **Cause.** The argument for K7 assumes that only a vote gives a record its successor. A forced record needs none, so the process in between becomes ready without meeting a witness.
- **Options.** The image and the witnesses see the same messages as in a plain restart, so no local rule tells them apart. A forced removal could require ready members that intersect every set of witnesses, which refuses the documented remedy for a lost site. Deleting the witnessed stop makes each restart beside a lost site stop all queries. Neither was tried.
- **Failed attempts.** The first test checked only its last state, by which the witnesses had adopted the forced headers, and passed. The second never ended: `runUntil` advances the clock only to its last event.
- **Test.** `simulation.TestNoProcessRecoversFromWitnessesThatAForcedEditHasRemoved`, expected to fail.
