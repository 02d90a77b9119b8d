# POSLog: flags were read in only one of their forms

- **Found by** an independent tester (a model).
- **Symptom.** A transaction with `<SuspendFlag>` or `<DeleteFlag>` as an element, or with a `VoidFlag`, counted as a sale.
- **Cause.** Each level of a transaction had its own list of flags and forms.
- **Fix.** One type holds every flag in both forms, for all levels. A transaction's `VoidFlag` means the status `Voided`.
- **Cost.** None.
- **Test.** `importer.TestPOSLogFlagsAreReadAsAttributesAndElements`
