# A category that sold as usual was listed as a stock-out

**Found by** an independent tester (a model).

**Symptom.** Hot food sold to its usual 60 shoppers at 11:00, after 9 earlier shoppers instead of 12, and was listed.

**Cause.** A category has no cell until the day's folded parts hold `k` of its shoppers. The rule took every missing cell as evidence.

**Fix.** The chance of an absence now has two states. A category without a cell so far is folded for certain until its expected shoppers have qualified it. Hours in which it is usually folded count as no shoppers. An hour without any cell resets the state, because a restored gateway starts with nothing qualified.

**Tests.** `estimate.TestUnqualifiedCategoryIsNoStockOut`, `estimate.TestSellingCategoriesAreNotListed`.
