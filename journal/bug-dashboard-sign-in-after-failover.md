# Signing in after a failover was a dead end

- **Found by** an independent tester (a model), in Chromium. "No server responds", with two aggregators up.
- **Cause:** Each sign-in emptied the list of aggregators before it had a catalog.
- **Fix:** The list is kept until a catalog replaces it. The page's own aggregator is tried first, since another may have left the chain meanwhile.
- **Cost:** None.
- **Test:** TestDashboardFollowsOperations/sign-in_after_a_failover, in test/analyst.
