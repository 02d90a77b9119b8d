# Two feeds with different tokens never caught up

**Found by** an independent tester (a model).

**Symptom.** With 800 stores and a year of flagged days, `--once` did not end in 150 s, although nothing changed.

**Cause.** `has_more` was false only if one page checked every store within a second. The two feeds evicted each other's cached states, so no page did.

**Fix.** A pass ends at the last store, over any number of pages. More cache entries would only move the limit, and a new cursor field would make aggregators of 0.5.0 refuse the cursor during an upgrade. A resumed feed now runs one more pass before it counts as caught up. The wait for a shard without a quorum also counts toward a page's second.

**Tests.** `changes.TestPassEndsAlthoughNoPageHasTimeForEveryStore`, `feed.TestOnceEndsOnlyAfterAPassOfItsOwnAndSavesThatTime`.
