# A close without control totals removed a silence gap

- **Found by** an independent tester (a model). A day that lost its afternoon became exact.
- **Cause.** Any close but the importer's explained silence.
- **Fix.** Only `sales_cents` or `footfall` does.
- **Cost.** A store with short days sends totals, or clears the gap, until those hours are usual.
- **Test.** `gateway.TestCloseWithoutControlTotalsExplainsNoSilence`
