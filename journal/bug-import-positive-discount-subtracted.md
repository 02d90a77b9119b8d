# Import: a surcharge was subtracted

- **Found by** an independent tester (a model).
- **Symptom.** Under `discount_sign: negative`, a discount row of +1.00 lowered the sale.
- **Cause.** Only the sum's magnitude was used.
- **Fix.** A plain sale with the other sign is rejected; without the key, all discounts are if the file has both signs.
- **Cost.** That rejection.
- **Test.** `importer.TestDiscountWithTheOtherSignIsRejected`
