# A late sale is missing from an exact answer until its store reports it (open for under 10 buyers, or offline)

- **Found by** the developers (models), and repeated by an independent tester (a model). A sale for a closed day is
  missing from a complete, exact answer for up to an hour, or for as long as its store is offline.
- **Cause.** Only an hourly run listed the day, since an earlier version would time the sale.
- **Fix.** That reason holds for few buyers only. Once a day has gained `k` since the last run, the commit that saves them lists it as withheld.
- **Still open, under `k` buyers.** The answer can change before the next run only if a message depends on that one basket, which the privacy rules forbid. A message at a fixed, shorter interval narrows the hour but never closes it.
- **Still open, offline.** A store with such a sale and one without send the same messages: none. The only true answer is then a partial correction window for each offline store, and with 15 of them on an ordinary day no chain-wide answer of the last 30 days would ever be complete.
- **Cost.** One version for each such day and hour. The day leaves comparisons until the next run.
- **Test.** `gateway.TestLateSaleIsReportedBeforeTheNextRelease`, `TestLateSalesOfUnderTenBuyersCreateNoVersion`; expected to fail: `TestSingleLateSaleIsReportedBeforeTheNextRelease`
