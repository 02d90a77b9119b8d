# A cell can have under 10 people (open)

- **Found by** the project's own docs; an independent tester (a model) listed the triggers.
- **Symptom.** An hourly cell states 10 shoppers for five people with two ids each, for one person's ten baskets under
  `anonymous_baskets: distinct`, or for one basket beside nine that a token holder posted.
- **Cause.** A transaction has one opaque id or none, and any holder of a till's token can write it.
- **Why no fix is possible.** Each of these inputs is, byte for byte, a valid input from ten people, whose cell the gateway must release.
  What the ids themselves can show is already handled: letter case, spreadsheet spellings, rounded numbers and missing values.
- **Considered.**
  - A higher threshold by default: a person can have any number of ids, and every chain would lose detail. `min_shoppers` offers it.
  - Counting only the most common shape of id in a cell: two cards have one shape, and chains with mixed ids would fold far more.
  - Removing `distinct`: it is off by default, and a chain without ids would release nothing.
  - Counting only local callers' transactions: tills are on other machines.
- **Test.** Expected to fail: `gateway.TestPersonWithTwoIDsCountsOnce`, `gateway.TestDistinctAnonymousBasketsOfOnePersonCountOnce`,
  `gateway.TestInventedShoppersDoNotCount`.
