# The heat map showed lower bounds as exact

- **Found by** an independent tester (a model), in Chromium. An hour read 10.94 for a true 97.52.
- **Cause:** Its cells printed the value alone, and without a product filter the query had no bounds, although a day cell can belong to any hour.
- **Fix:** The hours always have bounds. A cell has the sign of every other figure, and its bounds in its title and under "Show bounds".
- **Cost:** Two more columns in the query and its export.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/heat_map_signs, in test/analyst.
