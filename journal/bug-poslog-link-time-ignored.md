# POSLog: a link's time was ignored

- **Found by** an independent tester (a model).
- **Symptom.** Returns counted on their own day, and a void cancelled today's receipt with that number.
- **Cause.** Only `BusinessDayDate` dated a link.
- **Fix.** Its time does too: as a business day if the transaction has a business date, and otherwise as a calendar date.
- **Cost.** None.
- **Test.** `importer.TestPOSLogLinkIsDatedByItsTime`
- **Second tester.** The chain's day start voided another day's receipt of a till with calendar dates. At night the transaction's own date and time now decide, or it is rejected (`TestPOSLogLinkAtNightFollowsTheTillsBusinessDate`).
