# A change of a store's hours discarded the group sums

**Found by** the developers (models), beside [a moved category](moved-category-refuses-pages.md).

**Symptom.** After a store got another time zone or start of day from a future date, the node had no group sums until it had rebuilt them, and a busy one could refuse pages.

**Cause.** There were two. A group required the stores to have their calendars as before, although only its counts of compared hours depend on them.
And a period's base was rebuilt if the start of any of its days had changed, even a future day without cells, which the group cannot follow.

**Fix.** The group counts again the store-days whose hours have changed, and a base is rebuilt only for days with cells.
A first attempt only required equal hours on the group's days, which end today. It failed, because a change from tomorrow lengthens or shortens today.
A shard's preparation is indexed by calendar, so it is still made again. Refusals under load were not measured.

**Tests.** `query.TestGroupsOutliveAChangeOfAStoresHours`, which also checks the answers against the reference, and `sums.TestGroupCountsTheChangedHoursOfAStore`.
