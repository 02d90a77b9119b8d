# Gateway: category edit unlinks returns

- **Found by** an independent tester (a model). Adding or deleting a category moved later returns to their own day.
- **Cause.** A line was linked only if the sale had its product code, which two revisions resolve differently.
- **Fix.** A return with a category that its sale lacks revises the sale's day cell. Records of earlier versions keep
  the old rule, so that their reversals meet them.
- **Cost.** Such a return loses its category and hour. One flag in the log.
- **Test.** `internal/gateway`: TestReturnIsLinkedAcrossACategoryEdit, TestVersion3LinksKeepTheirMeaning.
