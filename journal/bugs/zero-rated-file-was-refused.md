# A POSLog file of one zero-rated basket was refused

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** Under `prices_include_tax: true`, a till wrote one file for each transaction. A watcher lost each basket without a tax, and flagged the correction window. An import refused all files.

**Cause.** `Source.CheckTaxes` required a stated tax of each file.

**Fix.** A file of one receipt is judged with the others. In an import, some file must state a tax. A watcher keeps the last business day on which a receipt stated one, and accepts such a file of no later day. One that comes first waits as unreadable, and is read again when that day advances. Evidence without a date was not chosen: a till that stopped stating its taxes would have had its gross prices recorded from then on.

**Cost.** If every till stops stating taxes during a day, the rest of that day counts as zero-rated, as in one joined file. A day's first basket that is zero-rated, and is removed before any taxed one arrives, is still a gap.

**Tests.** `importer.TestFilesOfOneTransactionStateTheirTaxTogether` and `watch.TestFileOfOneZeroRatedBasketNeedsATaxOfItsDay`.
