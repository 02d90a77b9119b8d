# Import: a receipt 150/2 counts twice under --no-id-check

- **Found by** an independent tester (a model). The previous release had recorded it without the trailing `~`.
- **Cause.** The id depends on what the gateway has, which such an import cannot list.
- **Fix.** It is rejected under that flag. Dropping the mark was considered, but a void of 150 would then have to be rejected.
- **Cost.** Such a receipt needs an import on the gateway's machine. No stored format changed.
- **Test.** `internal/importer`: TestSplitNumberIsNotSentWithoutTheIDCheck.
