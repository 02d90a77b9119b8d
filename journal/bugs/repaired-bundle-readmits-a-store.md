# `init` in a second output directory readmitted a revoked store

**Found by** an independent tester (a model).

**Symptom.** A copy without a store's bundle reran `init`, to rotate a token. Another copy revoked the store. After the first copy's next edit, a backup and a restore, the store was unavailable.

**Cause.** `init` issued the missing certificate, and cannot publish it. The revocation missed it, and the next edit listed it as valid, which ends a retirement. An edit that issues a certificate and then fails to commit leaves the same state.

**Fix.** The directory records which certificates it has issued without a request. The edit that publishes one revokes it if all others of its node are revoked. It renews the retirement, since a gateway may have used the certificate meanwhile. `init` also says when it has left one unpublished.

**Rejected.** Only a warning, which leaves the revocation incomplete. No certificates from a rerun of `init`, which an interrupted first run and a lost bundle both need.

**Test.** `cases.TestInitInAnotherCopyReadmitsNoRevokedStore`.
