# Import: prices with an unstated tax were recorded gross

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Under `prices_include_tax: true`, a file without taxes gave sales with tax.
- **Cause.** A missing tax was 0.
- **Fix.** A file in which no valid receipt states a tax is refused. Single receipts without one are zero-rated.
- **Cost.** A file of only zero-rated items without tax fields needs `prices_include_tax: false`.
- **Test.** `importer.TestIncludedTaxMustBeStated`
