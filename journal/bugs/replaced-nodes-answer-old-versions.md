# Replaced nodes answer old versions from earlier images

- **Found by** an independent tester (a model).
- **Symptom.** Two spares were added, and replaced two nodes. The original three then booted from earlier images while the spares were paused, and answered version 32 after 37, as complete.
- **Cause.** The images list only the original three, which all respond, so no node waits for a spare.
- **Two histories.** The three were shut down when the images were taken, and start again; or the images replace their later disks. Disks, bundles and messages are the same until a spare, a gateway or a command reaches them. The first must answer. The second differs by three lost disks, which are all that the three know of. The images give the same wrong answer without any spare, so no count of aggregators helps.
- **A chain of one** is the same case with one disk; see `links.TestIsolatedDiskOfSingleAggregatorChainAnswersNothing`.
- **Why not refuse both.** The only witness outside the images is each store's gateway. After every full restart, and every restart of a chain of one, each store would be unavailable until its gateway connects. Fifteen stores are offline on an ordinary day, for up to a week, so every query of the chain would be partial or refused, and a closed store's for good. A flag instead would still let versions fall. Waiting for any one gateway does not help either, since that one may be as old as the images.
- **Test.** `simulation.TestImagesThatPredateTheirReplacementsAnswerNoOldVersion`, which is expected to fail.

## A second attempt to refute this

| Idea | Verdict |
|---|---|
| Each node saves the start counts of its peers, so that a later image exposes an earlier one | Not built. It notices images that were taken in turn, with a restart in between, as the tester's were. Those of the test are taken at one time and equal a power failure, so it stays wrong. |
| The added spares, or the edit that adds them, leave a mark | Every mark is on a disk that the images replace, or on a node that they cannot reach. |
| A mark in the bundle | An image of the machine has the bundle too. |
