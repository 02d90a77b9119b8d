# Import: sums differing copies

- **Found by** an independent tester (a model). Two differing copies of a receipt in one joined file were added up.
- **Cause.** Parts with no common line were merged as pages, and one line number could have two amounts.
- **Fix.** Only distinct line numbers join parts across a header. One line number with two contents, or two statuses
  under `first_row_columns`, rejects. Merging parts with no common category was considered; it still adds up an order
  whose item was exchanged.
- **Cost.** A paginated report without line numbers has a rejection at each page break inside a receipt.
- **Test.** `internal/importer`: TestDifferingCopiesInOneFileAreRejected.
