# A verified import made another shopper's late sale a duplicate

**Found by** an independent tester (a model), before the release of the comparison across id origins.

**Symptom.** An export without seconds was imported with `--trust-files`, or with totals that lacked an offline till. That till's sale had the minute and amount of an imported one, and was dropped: 7,000 of 7,350 cents on an exact day.

**Cause.** On a verified day, any resemblance counted as a duplicate. That took an assertion for evidence, and ignored the shoppers. Equal prices within a minute are common.

**Fix.** A duplicate needs totals that the tills have stated, and the same second or the same shopper. Another shopper's sale at another second is recorded. Everything else is a conflict. A waiting void also needs a stated count.

**Costs.** Resent anonymous sales of an export without seconds are a gap until the totals are sent again. If such an export has loyalty ids and the till posts payment tokens, resent sales are recorded twice, and their day differs from its totals.

**Test.** `importer.TestResemblingSaleIsNeverLostOnAnExactDay`.
