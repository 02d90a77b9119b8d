# A void of an unknown id made an import differ from true totals

**Found by** an independent tester (a model).

**Symptom.** A day had such a void with lines, and the void of an earlier sale. `--trust-files` made it a mismatch with its own sums. Once the void was recorded, another lane's import with the true totals was refused.

**Cause.** The gateway counted both voids as refunds or neither, and listed every void without an amount.

**Fix.** It also accepts the unknown void alone as a refund, and lists its amount as `own_refund_cents`.

**Tests.** `importer.TestVoidOfAnUnknownIDIsARefundInEverySum`.
