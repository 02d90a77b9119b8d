# After a takeover, a late upload does not end a silence gap

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Tills uploaded a 70-minute outage after a takeover. The day had all 24,000 cents, and stayed `no_transactions`. It was a regression of [keeping an adopted silence](takeover-ends-a-silence-gap.md).
- **Cause.** The successor judged the day again only if each reference day was replayed, which days before the lanes never are.
- **Fix.** The adopted cells bound a reference day's sales in the silent hours: those hours' footfall plus all folded footfall. The gap ends if that bound is under 15 for the whole run, and the day has no unaligned pause of 60 minutes. The other half of the threshold of 30 allows for refunds, which have no footfall.
- **Rejected.** Ending the gap when the day gains sales, even 30 in silent time: a day can have two outages.
- **Cost.** If a reference that is not replayed has 15 or more folded sales, the gap still needs control totals or a clearing. The margin for refunds is an assumption: a silence of hours that usually have over 15 refunds and under 15 sales can end without evidence.
- **Test.** `gateway.TestLateUploadEndsAnAdoptedSilenceOnlyIfItFillsIt`.
