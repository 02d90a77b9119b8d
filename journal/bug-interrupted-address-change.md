# An interrupted address change could not resume

- **Found by** an independent tester (a model).
- **Symptom.** The rerun dialled only the new address, and the next step stranded the gateways.
- **Cause.** The old address was only in the catalog that the first run had replaced.
- **Fix.** It is saved beside the catalog until a node has the revision.
- **Cost.** One more file in the output directory, during the change.
- **Test.** `operator.TestInterruptedAddressChangeResumesAtTheOldAddress`
