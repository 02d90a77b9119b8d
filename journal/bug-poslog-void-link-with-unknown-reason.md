# POSLog: some void links voided nothing

- **Found by** an independent tester (a model).
- **Symptom.** With exit status 0, a sale stayed although a void linked to it with an unknown `ReasonCode`, inside `ControlTransaction`, or as its second link.
- **Cause.** Only the first link with a known or empty reason was read, and nothing rejected the others.
- **Fix.** All links that can be a void's are listed. An unknown reason rejects the transaction until `types` maps it, and so do links to several transactions. A `Voided` transaction with items stays an abandoned one, unless its reason contains "void".
- **Cost.** Such a till needs an entry in `types`.
- **Test.** `importer.TestPOSLogVoidLinkWithAnUnknownReasonIsRejected`, `importer.TestPOSLogVoidLinkInAControlTransaction`, `importer.TestPOSLogVoidOfTwoTransactionsIsRejected`
