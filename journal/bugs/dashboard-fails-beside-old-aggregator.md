# The dashboard froze beside an aggregator of 0.5.0

**Found by** an independent tester (a model), in a fix for 0.6.0.

**Symptom.** During a rolling upgrade, a stock-outs request failed over to a node of 0.5.0. The page threw an exception, and kept one store's figures under another's filter.

**Cause.** The fix for unchecked stores read `coverage`, which that release omits.

**Fix.** The field is optional, and without it the panel says that the unchecked stores are unknown. The page still has no boundary for other exceptions in a render.

**Tests.** `analyst.TestDashboardWithUnevenStores`, with the field removed from the reply.
