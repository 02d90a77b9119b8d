# A catalog did not resume between aggregators

- **Found by** an independent tester (a model).
- **Symptom.** Behind a link with resets, a node never got a 53 KB catalog.
- **Cause.** It went as one message on the live queue, again each second.
- **Fix.** A catalog over 12 KiB is a resumable transfer, queued once.
- **Cost.** It can wait behind queued repairs.
- **Test.** `links.TestCatalogResumesBetweenAggregators`
