# The chart's tooltip dropped "incomplete"

- **Found by** an independent tester (a model), in Chromium. Today's bar had only its amount.
- **Cause:** A point whose stores were all incomplete counted as unreported, even with an amount.
- **Fix:** A point with an amount is reported.
- **Cost:** None.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/incomplete_tooltip, in test/analyst.
