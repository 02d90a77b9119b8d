# `backup --full --keep` deleted the last copy of a retired store

**Found by** an independent tester (a model).

**Symptom.** One of two replica groups lost its disks. The next run was the occasional `--full`, and it and the later ones exited with 0. Rotation then deleted the only backup with a retired store's history.

**Cause.** Only an incremental run compares the chain with the previous backup. Rotation otherwise relied on the cluster's generation and origin, which the loss of one group leaves unchanged.

**Fix.** A full run first makes an incremental one, discards it, and draws a new `loss_id` if that found a loss or failed. Later backups inherit it, and rotation keeps a backup whose successor has another.

The first fix was a flag in the full backup alone. A second independent tester (a model) showed that rotation deletes that backup in turn, and the last copy one run later. My test had stopped one run too early.

Comparing the two manifests' versions was the suggested rule. It misses a gateway that has restarted on an old disk and passed the backup's version, which the incremental check finds. Keeping the backup before every full one would grow without bound.

**Cost.** A full run also takes the time of an incremental one.

**Test.** `cases.TestFullBackupKeepsTheLastOneBeforeTheLossOfAReplicaGroup`.
