# A till that stops stating taxes counts gross until the day ends (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** Under `prices_include_tax`, one watched POSLog file with a tax precedes 29 without. No day is a gap.
- **Cause.** A file of one receipt [counts as zero-rated](zero-rated-file-was-refused.md) if a receipt of its day has stated a tax.
- **Not fixed.** No change was tried. A limit on consecutive untaxed baskets would flag ordinary days where most food is zero-rated.
- **Test,** expected to fail. `watch.TestTillThatStopsStatingTaxesMakesAGap`.
