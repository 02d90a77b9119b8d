# Import: skips a row that lost a field as another store's

- **Found by** TestImportsOfAKnownLedger, once it had the Shopify mapping. An order without its `Email` field was left out, and its day was complete.
- **Cause.** Its time had shifted into the store column, and the store was compared before the row's width.
- **Fix.** A short, invalid row is rejected first, unless `stores` maps its value to another store.
- **Cost.** Such a row of an unmapped store is rejected too. No stored format changed.
- **Test.** `internal/importer`: TestRowThatLostAFieldIsNoOtherStoresRow.
