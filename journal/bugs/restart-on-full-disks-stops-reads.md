# Reads stop after a restart on full disks

- **Found by** an independent tester (a model).
- **Symptom.** Two of three disks were full, the third saved an unacked version, and the two restarted. Queries got 503 until there was space.
- **Cause.** A restarted replica cannot know that its disk is current, so it is ready only when it holds its peers' newest state. It cannot write that one.
- **Open.** No fix was attempted. To recover for reads alone weakens the rule that protects against an old disk: the unacked version may be one that this replica had acked and lost.
- **Test.** `simulation.TestReadsContinueAfterARestartOnFullDisks`, which is expected to fail.
