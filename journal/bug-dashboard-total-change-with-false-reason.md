# The total change gave a false reason for what it left out

- **Found by** an independent tester (a model), in Chromium. A day with a late posting was left out, and the note blamed an hour that had not been sent. Help said that all stores are compared, and a lift on 13% of the sales did not say so.
- **Cause:** The note was one fixed sentence.
- **Fix:** It lists the rules that the selected stores' coverage can trigger, with those stores. The lift gives each side's compared share. The figure is unchanged: a posted day is not comparable. The first attempt named open days only for stores that withhold sales, which a screenshot of a settled store showed to be too few.
- **Cost:** None. Coverage does not say which store-days were left out, so a store with a posting under 2% is named too.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/excluded_sales, in test/analyst.
