# POSLog: the refunded tax of an exchange was added to the sold one

- **Found by** an independent tester (a model).
- **Symptom.** Both sides lost too much VAT.
- **Cause.** Tax lines were summed without their `TypeCode`.
- **Fix.** `Refund` negates a line. The items' signed taxes also count if their magnitudes sum to the stated tax.
- **Cost.** None.
- **Test.** `importer.TestPOSLogRefundedTaxLineOfAnExchange`
