# Gateway: linked return lists a basket

- **Found by** an independent tester (a model). With a receipt id, one remote return of many categories showed which the
  basket had.
- **Cause.** Only the lines whose category the sale had were booked on the sale's day.
- **Fix.** The whole return is. A void still shows the basket's total, as docs/privacy.md says.
- **Cost.** As in bug-category-edit-unlinks-returns.md.
- **Test.** `internal/gateway`: TestReturnDoesNotShowTheCategoriesOfItsSale.
