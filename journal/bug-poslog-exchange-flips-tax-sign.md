# POSLog: exchange flips tax sign

- **Found by** an independent tester (a model). An exchange with a negative total and a positive VAT had wrong amounts
  on both sides.
- **Cause.** The tax was given the total's sign.
- **Fix.** It keeps the sign of the items' taxes. A tax that cannot be one rate of both sides rejects the exchange, in
  CSV too.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestIncludedTaxOfAnExchange.
