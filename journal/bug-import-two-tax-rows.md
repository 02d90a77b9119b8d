# Import: two tax rows of an item reject its receipt

- **Found by** an independent tester (a model). So did two discounts or tenders with one line number.
- **Cause.** A number allowed one row of each type.
- **Fix.** Rows under an item's number are in as many copies as the item.
- **Cost.** Two equal coupons of an item that is not repeated now both count. No stored format changed.
- **Test.** `internal/importer`: TestRowsWithLineNumbers.
