# Totals never ended the flags of a copied disk or a central loss

An independent tester (a model) gave a store one return a day of an unknown sale, and then copied its disk or lost the aggregators' data. Nothing was lost, yet two to three windows stayed unverified after a replay with totals.

A day that is deleted while a replay can still bring refunds of its sales blocks the correction of sale dates. The ledger applied that to days that retention had deleted whole before the loss.
Each unlinked return then seemed to depend on such a day, and kept the earlier days flagged.

Another disk could not link a refund to those days either. A loss without an adoption now records the first retained day, and only later deletions block.

Test: `gateway.TestTotalsEndTheFlagsOfALossWithoutAnAdoption`.
