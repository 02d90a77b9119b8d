# Import: refund after category edit

- **Found by** an independent tester (a model). A refunded order left a lasting gap if its SKU had been mapped
  meanwhile.
- **Cause.** Its recorded sale was sent again, with the new category.
- **Fix.** Only the parts that are not recorded are sent.
- **Cost.** None.
- **Test.** `internal/importer`: TestRefundAfterACategoryEditIsAdded.
