# A share never had a sign

- **Found by** an independent tester (a model), in Chromium. A plain 1.5% stood beside "at least 652.18", for a true 12%.
- **Cause:** The page left shares out when it requested bounds.
- **Fix:** Shares have bounds wherever their values do. The total's share stays 100%: the API bounds dividend and divisor independently.
- **Cost:** Two more columns.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/share_signs, in test/analyst.
