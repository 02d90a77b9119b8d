# The dashboard printed an incomplete figure without a sign

- **Found by** an independent tester (a model). 0.5.0 has it too.
- **Symptom.** With one of two stores offline, the Sales card said `600.00` of a true 1,200.00. The banner said Partial, but a figure without a sign is promised to be within 2%. With a product filter, the same day had ≈.
- **Cause.** The page requests bounds only where folding matters, and took absent bounds for an exact figure unless the row was in `unverified_rows`.
- **Fix.** A batch result also has `incomplete_rows`, from the flag that makes bounds null. The page treats both lists alike, so a complete store's row beside an offline one keeps no sign.
- **Considered, not built.** Always requesting bounds triples the columns of every panel. A sign for every row of a partial result would mark the complete stores too.
- **Cost.** Today's figures have ≈, as the manual said. Every query tests that flag, which was not timed. An aggregator of 0.5.0 omits the list.
- **Tests.** `TestDashboardWithUnevenStores/incomplete_rows` in `test/analyst`. Four browser tests expected such figures without the sign, and now require it.
