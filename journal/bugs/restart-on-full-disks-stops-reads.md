# Reads stopped after a restart on full disks

- **Found by** an independent tester (a model).
- **Symptom.** Two of three disks were full, the third saved an unacked version, and the two restarted. Queries got 503 until there was space.
- **Cause.** A restarted replica was ready only when it held its peers' newest state, which it could not write.
- **Wrong guess.** That the unacked version could always be one that this replica had acked and lost. An ack or an answer needs a second replica's announcement, and a ready peer remembers its own.
- **Fix.** A replica whose write has failed recovers once all members have reported, and it holds what the ready ones have announced. Every other recovery is unchanged.
- **What remains.** It still waits for space if the holder has restarted too, or has promised a restarted gateway an epoch. In the first case the messages equal those after an ack by the holder and this replica, followed by an old disk, and an answer would then be wrong. In the second, the lost vote would be one for that epoch.
- **Tests.** `simulation.TestReadsContinueAfterARestartOnFullDisks`, `simulation.TestFullDisksAnswerNothingBesideARestartedHolderOfALaterVersion`, and `simulation.TestPromisesHoldWhenReplicasRestartOnFullDisks` with a planted bug.
