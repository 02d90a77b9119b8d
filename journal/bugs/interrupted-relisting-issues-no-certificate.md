# The rerun of an interrupted `apply` gave a relisted store no certificate

**Found by** an independent tester (a model), in 8 of 9 runs.

**Symptom.** A purged id was listed again, and `cluster apply` was killed after its commit. The rerun succeeded, and the store's gateway got "the certificate is revoked".

**Cause.** The relisting took two edits. The first cleared `is_purged`, and only the process that had seen it issued the certificate and published it in a second.

**Fix.** The edit that lists the id also lists its new certificate. A rerun then finds a store that is not revoked, with an unusable bundle, and repairs that as it does any other.

**Test.** `cases.TestRerunOfAnInterruptedRelistingIssuesACertificate`.
