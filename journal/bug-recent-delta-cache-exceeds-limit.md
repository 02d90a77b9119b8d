# The 64 MiB cache of deltas grew to gigabytes

- **Found by** an independent tester (a model).
- **Symptom.** 790 MiB for 106,766 deltas, counted as 7 MiB.
- **Cause.** The size left out the decoded summary.
- **Fix.** The cache holds encoded deltas, and counts their capacity.
- **Cost.** One encoding for each applied delta; not measured.
- **Test.** `replica.TestRecentDeltasStayWithinTheirLimit`
