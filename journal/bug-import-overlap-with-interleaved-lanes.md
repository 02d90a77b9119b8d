# Import: overlap with interleaved lanes

- **Found by** an independent tester (a model). A headerless overlap of 20 receipts counted twice if two lanes' rows
  interleaved.
- **Cause.** Only two successive runs of adjacent rows were compared.
- **Fix.** Each wholly repeated receipt gives the lines between which a join can lie. Where two agree, every receipt
  across those lines is rejected.
- **Cost.** 8 bytes for each row.
- **Test.** `internal/importer`: TestOverlapWithInterleavedLanesIsRejected.
