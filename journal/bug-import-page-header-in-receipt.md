# Import: a page header inside a receipt loses a row or rejects it

- **Found by** an independent tester (a model). Equal rows around a header and another lane's row counted once. A header before an unnumbered tender rejected the receipt.
- **Cause.** Equal parts around a header were copies unless the receipt was the only repeated one and had one kind of row.
- **Fix.** Parts are copies only with evidence: one item number on both sides, or 3 successive equal receipts that cannot all
  have been open at the end of a page. They are pages only if their line numbers continue. Anything else is rejected.
- **Options.** The first fix covered one receipt and called the rest undecidable, but a rejection needs no decision. Rejecting
  every receipt across a header is simpler, and would reject every `cat` of overlapping exports.
- **Wrong guess.** Rejecting each differing part by itself left gaps that the clean export did not end, in 5 of 600 ledger runs:
  a receipt with a reset clock is found again by its amount. The parts are now one rejection.
- **Cost.** Joined exports that overlap by one or two receipts must be given as separate files. No stored format changed.
- **Test.** `internal/importer`: TestPageHeaderBetweenEqualHalvesOfTwoReceiptsIsNoticed, TestPartsAroundAHeaderAreCopiesOnlyWithEvidence,
  TestRowsWithLineNumbers, TestPageHeaderBeforeEachRow.
