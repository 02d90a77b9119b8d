# POSLog: a void whose link had no reason voided nothing

- **Found by** an independent tester (a model).
- **Symptom.** Its original stayed a sale.
- **Cause.** Only the reason made a link a void.
- **Fix.** The status does too if the transaction has no items. With items it is rejected.
- **Cost.** That rejection.
- **Test.** `importer.TestPOSLogVoidLinkWithoutAReason`
- **Second tester.** An even exchange has a net amount of 0, and passed for a void without items. The lines now decide (`TestPOSLogVoidedEvenExchangeVoidsNothing`).
