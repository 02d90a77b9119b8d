# Bugs: Dashboard

## Card with one side

**A card showed one side of a comparison, or 0.00 for moved sales.**

- **Found by** an independent tester (a model), in Chromium. 926.59 stood above "A week earlier 245.63" with no line for this period. A day whose sales were posted on another read "Nothing was recorded".
- **Cause:** The current side had no bounds, so a folded one looked absent. No reason for an empty figure covered late postings.
- **Fix:** The current side has bounds and always a line. An empty figure of a store with a posting across the range's end is "Posted late or zero".
- **Cost:** None.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/folded_side and moved_sales, in test/analyst.

## Exclusive filters show zero

**Filters that exclude each other gave an exact 0.00.**

- **Found by** an independent tester (a model), in Chromium. After a category or store had moved, a bookmark of it and its old parent showed "Complete" and 0.00, or "Closed".
- **Cause:** The aggregator rightly sums an empty selection to 0, and the page printed that under the member's name.
- **Fix:** The page names each chosen member that another filter excludes, offers to remove that filter, and shows no figure if none is left.
- **Cost:** None.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/filters_that_exclude_each_other, TestDashboardFollowsOperations/moved_category, in test/analyst.

## Heat map hours without sign

**The heat map showed lower bounds as exact.**

- **Found by** an independent tester (a model), in Chromium. An hour read 10.94 for a true 97.52.
- **Cause:** Its cells printed the value alone, and without a product filter the query had no bounds, although a day cell can belong to any hour.
- **Fix:** The hours always have bounds. A cell has the sign of every other figure, and its bounds in its title and under "Show bounds".
- **Cost:** Two more columns in the query and its export.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/heat_map_signs, in test/analyst.

## Open day change shown as exact

**The dashboard showed an open day's change as exact.**

- **Found by** an independent tester (a model), in Chromium. A store had +76.5% in green, and had truly fallen 23.9%.
- **Cause:** The page asked for bounds only with a product filter or the hour grain. A comparison of an open day leaves out both days' day cells, so it has bounds without either.
- **Fix:** Every comparison column is requested with both bounds. So is the lower bound of a sum, which a negative folded part can lower. A readable export with such bounds has a Folding note.
- **Cost:** More columns in each batch and in a panel's export. Not timed. Asking only for ranges that have not ended was rejected: an offline store's day stays open for days.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/changes_of_an_open_day, and null_bounds, in test/analyst.

## Ranking of folding noise

**Rising omitted the largest certain rise.**

- **Found by** an independent tester (a model), in Chromium. A category with a lower bound of +46% was not listed, and 80 of 81 listed rows had no certain direction.
- **Cause:** The ranking used the change's value, which is null for a category with few cells of its own, and which folding can invert.
- **Fix:** Rising orders by the lower bound and Falling by the upper. Only proved directions are ranked, and the others are in a table of their own. A change without a value prints the bound that proves its direction.
- **Cost:** For an open day, few rows are ranked.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/ranking_by_bounds, in test/analyst.

## Share without sign

**A share never had a sign.**

- **Found by** an independent tester (a model), in Chromium. A plain 1.5% stood beside "at least 652.18", for a true 12%.
- **Cause:** The page left shares out when it requested bounds.
- **Fix:** Shares have bounds wherever their values do. The total's share stays 100%: the API bounds dividend and divisor independently.
- **Cost:** Two more columns.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/share_signs, in test/analyst.

## Sign in after failover

**Signing in after a failover was a dead end.**

- **Found by** an independent tester (a model), in Chromium. "No server responds", with two aggregators up.
- **Cause:** Each sign-in emptied the list of aggregators before it had a catalog.
- **Fix:** The list is kept until a catalog replaces it. The page's own aggregator is tried first, since another may have left the chain meanwhile.
- **Cost:** None.
- **Test:** TestDashboardFollowsOperations/sign-in_after_a_failover, in test/analyst.

## Share order ties

**An order by share was mostly alphabetical in a large chain.**

- **Cause:** The API rounds a share to basis points before it orders, so at 24,000 stores nearly all are 0 or 1.
- **Fix:** The page orders by the amount, which has the same order unless the total is negative. The API is unchanged, and its reference says so: a second sort key would have touched the ranking and both of its reference models.
- **Test:** TestDashboard/shares, in test/analyst.

## Silence blamed on folding

**A cleared silence read "Too few shoppers".**

- **Found by** an independent tester (a model), in Chromium. A first test cleared the gap at the gateway, and passed.
- **Cause:** A clearing through an aggregator lists its days as withheld until the next release, to hide late sales. The page took every withheld day for a thin one.
- **Fix:** It says that a cleared day stays open until the next release. Any other empty open day has "no sales, or too few shoppers".
- **Test:** `analyst.TestClearedSilenceIsNotBlamedOnFolding`

## Heat map cut at 1,280 px

An earlier fix narrowed the padding, and passed on the tests' small figures. With the demo's stores, which have a sign and four digits in every hour, the table still needed 1,259 px of 1,206.
Its figures are now 10 px under a width of 1,400. TestDashboard/laptop_width fills a row with such figures.

## Small faults

**Small faults of the dashboard.**

An independent tester (a model) found these in Chromium, apart from the last. Each has a subtest of `TestDashboardFollowsOperations`.

| Fault | Cause | Fix |
|---|---|---|
| A region token kept the figures of a store that had left the region | A refused refresh counted as an outage | A refusal removes the figures. The first test passed without the fix, because it shortened the catalog's interval. |
| A refused date stayed in its field after Back | Only other dates reset the draft | Any other view does. |
| Year to date, stepped forward, was 6 days short | The catalog's calendar ended within the next fiscal year | It lists whole years, which adds up to 24 periods to the reply. |
| The Stores page kept old names with `live=off` | That stopped the catalog's refresh | That page always refreshes it. |
| A panel without figures offered an empty export | Only its body knew | The notice replaces the export too. |
| At 320 px the sticky bar covered the focus | A fixed scroll margin | The margin follows the bar's height. |
| A token of spaces gave no message | It was taken for a sign-out | The form asks for the token. |
| After a central restore, "too few servers respond" was false | A store is now also unavailable until it reconnects | The page names both causes, and the Stores page says which. |

## Tooltip without incomplete

**The chart's tooltip dropped "incomplete".**

- **Found by** an independent tester (a model), in Chromium. Today's bar had only its amount.
- **Cause:** A point whose stores were all incomplete counted as unreported, even with an amount.
- **Fix:** A point with an amount is reported.
- **Cost:** None.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/incomplete_tooltip, in test/analyst.

## Total change with false reason

**The total change gave a false reason for what it left out.**

- **Found by** an independent tester (a model), in Chromium. A day with a late posting was left out, and the note blamed an hour that had not been sent. Help said that all stores are compared, and a lift on 13% of the sales did not say so.
- **Cause:** The note was one fixed sentence.
- **Fix:** It lists the rules that the selected stores' coverage can trigger, with those stores. The lift gives each side's compared share. The figure is unchanged: a posted day is not comparable. The first attempt named open days only for stores that withhold sales, which a screenshot of a settled store showed to be too few.
- **Cost:** None. Coverage does not say which store-days were left out, so a store with a posting under 2% is named too.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/excluded_sales, in test/analyst.

## Unconfirmed clearing called failed

**"The gap was not cleared", when it was.**

- **Found by** an independent tester (a model), in Chromium. With the gateway paused, the request timed out, and then took effect.
- **Cause:** The page took every error for a refusal.
- **Fix:** Only a refusal says so. After any other error the clearing is "not confirmed yet" until the store's gaps show it, and the page then says that the days stay open until the next release.
- **Cost:** None.
- **Test:** TestDashboardFollowsOperations/unconfirmed_clearing, in test/analyst.

## Uses last calendar rule

**The dashboard laid out every day by the last calendar rule.**

- **Found by** an independent tester (a model).
- **Symptom.** With a change of the start hour years ahead, a day's table lacked its 02:00, and had the next day's as incomplete.
- **Cause.** `GET /v1/catalog` gave only a store's last rule.
- **Fix.** It gives today's rule, and all rules as `calendar` if there are several. The page takes each day's first and last hour, and
  the zone of an instant, from them. So the day before a change has its true length.
- **Cost.** One more optional field in the reply.
- **Test.** `analyst.TestDashboardLaysOutEachDayByItsOwnCalendarRule`

## Zero for unbounded row

**The heat map showed 0 for an hour whose folded cell summed to 0.**

- **Found by** a developer (a model), reading the new caveats. Kefir and coupons had folded into a cell of 0.00, and kefir's hour read 0.
- **Cause:** The page takes a missing row for 0, and only exports were told that a caveat can hide one.
- **Fix:** A batch's result has `has_unbounded_rows`, and the page then says "Folded or zero".
- **Cost:** One optional member of the reply. It covers the whole result, so a true 0 of another store is not shown as one either.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/rows_without_bounds, in test/analyst.
