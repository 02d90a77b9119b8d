# A popular category was not listed where every category is popular

**Found by** an independent tester (a model).

**Symptom.** Five categories had 50 to 70 shoppers an hour. Milk sold nothing for 8 hours, and the list was empty.

**Cause.** The rule assumed that the last category with a cell had about `k` shoppers. That is only a lower bound, and here it was five times too low.

**Fix.** A second bound needs no shoppers: the category's baskets must fit in what the hour sold outside the checked cells. With nothing folded, that is the chance of no basket at all. The smaller bound decides.

Not calibrating on such hours, as first proposed, leaves no estimate of shoppers, since the share of identified baskets is not released. Taking baskets for shoppers would list ordinary categories where few baskets have an id.
The latest hour needs slack: the day's reserve holds its smallest part, which in such a store is a whole category.

One case stays slow. If a rest under `k` takes in a large category each hour, the folded cell can hold the missing one too, and only the first bound applies.

**Tests.** `estimate.TestStockOutIsListedWhereNothingIsFolded`, `estimate.TestSellingCategoriesAreNotListed`.
