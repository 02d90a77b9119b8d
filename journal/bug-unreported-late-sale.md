# A late sale is missing from an exact answer until its store reports it (open)

- **Found by** the developers (models), and repeated by an independent tester (a model). A sale for a closed day is
  missing from a complete, exact answer for up to an hour, or for as long as its store is offline.
- **Cause.** An offline store with such a sale and one without send the same messages: none.
- **Considered, not built.** An immediate version would time the sale, and would not help offline. Marking the whole
  correction window of each offline store as partial would make nearly every chain-wide answer partial.
- **Test**, expected to fail. `gateway.TestLateSaleIsReportedBeforeTheNextRelease`
