# POSLog: item tax overrides net total

- **Found by** an independent tester (a model). Item taxes from before a basket discount gave 88.00 for a stated net
  total of 90.00.
- **Cause.** They were preferred to the grand total less the net total.
- **Fix.** After a basket discount, that difference limits them.
- **Cost.** None.
- **Test.** `internal/importer`: TestPOSLogNetTotalOverridesItemTaxes.
