# The Stores page did not name the stopped aggregators

**Found by** an independent tester (a model).

**Symptom.** With two of three stopped, the notice referred to the Stores page, which said only that the servers cannot answer.

**Cause.** A node without a majority refuses that request, since it may lack a revocation.

**Fix.** The refusal names the peers that do not respond, and the Stores page shows it. Probes from the browser would not do: a page that is opened during the outage has no catalog.

**Tests.** `analyst.TestDashboardWithUnevenStores/silent_aggregators`.
