# POSLog: an abandoned return voided its sale

- **Found by** an independent reviewer (a model).
- **Symptom.** A `Voided` transaction of type `Return`, with a link and no item yet, cancelled the linked sale.
- **Cause.** [An earlier fix](bug-poslog-void-link-without-reason.md) took each voided transaction with a link and no items for a void.
- **Fix.** With the type of a return and no `ReasonCode`, it is rejected.
- **Cost.** That rejection.
- **Test.** `importer.TestAbandonedPOSLogReturnVoidsNothing`
