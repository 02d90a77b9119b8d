# Stock-outs said "None found" for a store that was not checked

**Found by** an independent tester (a model).

**Symptom.** A store had been offline since the day before. Its panel said *None found*, and the chain's list dropped it without a word.

**Cause.** The reply had no coverage, and the page ignored a `checked_store_count` of 0.

**Fix.** The panel names the reply's unavailable and behind stores, and says *Not checked* if it checked none.

**Tests.** `analyst.TestDashboardWithUnevenStores/unchecked_stores`.
