# Replaced nodes answer old versions from earlier images

- **Found by** an independent tester (a model).
- **Symptom.** Two spares were added, and replaced two nodes. The original three then booted from earlier images while the spares were paused, and answered version 32 after 37, as complete.
- **Cause.** The images list only the original three, which all respond, so no node waits for a spare.
- **Open.** No fix was attempted. Until a spare or a gateway reaches them, the three see what they would after an ordinary full restart. A fix needs a witness outside the images, at the cost that every full restart waits for it.
- **Test.** `simulation.TestImagesThatPredateTheirReplacementsAnswerNoOldVersion`, which is expected to fail.
