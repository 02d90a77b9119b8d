# Import: a page header inside a receipt loses a row or rejects it

- **Found by** an independent tester (a model). Equal rows around a header and another lane's row counted once. A header before an unnumbered tender rejected the receipt.
- **Cause.** Only adjacent parts were joined, and both needed numbers.
- **Fix.** Parts in successive sections are treated as adjacent unless other receipts show an overlap, and one numbered part suffices.
- **Cost.** Open: a header between equal halves of several receipts equals an overlap of exports, so no rule can tell them apart. No stored format changed.
- **Test.** `internal/importer`: TestRowsWithLineNumbers, TestPageHeaderInsideAnInterleavedReceiptIsRejected; marked as expected to fail: TestPageHeaderBetweenEqualHalvesOfTwoReceiptsIsNoticed.
