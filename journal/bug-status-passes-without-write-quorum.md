# `status` passed while two of three disks refused writes

- **Found by** an independent tester (a model).
- **Symptom.** Exit status 0, and no store got an ack.
- **Cause.** No field of the status reported a failed write.
- **Fix.** `disk_failing` does, and `status` counts the node as unhealthy.
- **Cost.** The flag stays until the next write succeeds.
- **Test.** `cases.TestStatusNamesAFullDisk`
