# After a takeover, a late upload does not end a silence gap

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Tills uploaded a 70-minute outage after a takeover. The day had all 24,000 cents, and stayed `no_transactions`. It was a regression of [keeping an adopted silence](takeover-ends-a-silence-gap.md).
- **Cause.** The successor judged the day again only if each reference day was replayed, which days before the lanes never are.
- **A fix that was undone,** since it [ended a gap without evidence](silence-of-refunds-ends-at-a-takeover.md), which is worse than a false one. The adopted cells bound a reference day's sales in the silent hours: those hours' footfall plus all folded footfall. The gap ends if that bound is under 15 for the whole run, and the day has no unaligned pause of 60 minutes. The other half of the threshold of 30 allows for refunds, which have no footfall.
- **Rejected.** Ending the gap when the day gains sales, even 30 in silent time: a day can have two outages.
- **Its cost.** If a reference that is not replayed has 15 or more folded sales, the gap still needs control totals or a clearing. The margin for refunds is an assumption: a silence of hours that usually have over 15 refunds and under 15 sales can end without evidence.
- **Open.** A sound bound needs the reference days' refunds by the hour of their payment, which no cell has. The day's refunded units are no bound either: the usual count also has cancelled sales and their voids, which leave nothing in any cell.
- **Test.** Marked: `gateway.TestLateUploadEndsAnAdoptedSilenceOnlyIfItFillsIt`.
