# Import: part of an included tax went to waived shipping

- **Found by** an independent tester (a model).
- **Symptom.** Under `shipping_is_taxed: true`, an order of 10.00 counted as 10.67, and its apparent rate rejected other orders.
- **Cause.** The reading of the total did not keep that the shipping was waived.
- **Fix.** It does, and the tax is divided by it.
- **Cost.** None.
- **Test.** `importer.TestWaivedShippingHasNoTax`
