# "The gap was not cleared", when it was

- **Found by** an independent tester (a model), in Chromium. With the gateway paused, the request timed out, and then took effect.
- **Cause:** The page took every error for a refusal.
- **Fix:** Only a refusal says so. After any other error the clearing is "not confirmed yet" until the store's gaps show it, and the page then says that the days stay open until the next release.
- **Cost:** None.
- **Test:** TestDashboardFollowsOperations/unconfirmed_clearing, in test/analyst.
