# Which open bugs are limits

## Problem

Twenty-one tests were marked as expected to fail, and one reader (a model) had argued that about 17 of them could never pass. The limits page had no arguments and no tests.
A second reader (a model, which wrote none of the code) read each test and tried to refute its argument. A refutation is any rule that gives the right answer, a flag, a null or a refusal, and leaves ordinary days exact.
Nothing here was timed.

## Arguments that failed

| Claim | Refutation | Result |
|---|---|---|
| Backups of both tiers hide sales, since every witness is rolled back. | The gateway sees that the aggregators have lost data, and knows that it has restarted. Both together are never ordinary. The old rule flagged only a restart that missed a release, so a heuristic removed a doubt. | Fixed: any restart counts. |
| A fenced gateway cannot report one late sale, since that would time it. | Its report has no amount, and already times a day's first transaction. A fenced gateway is about to be stopped, so the sale was missing from an exact day for good. | Fixed: it reports the day at once. |
| A repeated row of amount 0 must count, or two free bags would be refused. | A row that a subtotal hides is the same case, and is rejected unless the mapping has `writes_equal_rows`. | Fixed by that rule. |
| An offline store must send cells under its old threshold, since two folds of an hour can differ by one basket. | Merging cells is no second fold. A sum of released cells discloses nothing new, so unacked ones could be merged until they meet the new threshold. | Fixed, though [not by merging](refolding-unsent-releases.md). |

A third reader (a model) refuted one more argument, and found one fix incomplete:

| Claim | Refutation | Result |
|---|---|---|
| Once 0.4.0 has upgraded a gateway, no state has the date. | 0.4.0 began to save `intervals`, and prunes none, so earlier days lack them. A late transaction adds them to a day, so the date is known to within a correction window. | Fixed: the upgrade marks those days. Adopted days lack them too, so a restored gateway is left alone. A rebuilt one cannot be told apart, and loses its earlier bounds. |
| Rejecting a repeated row of amount 0 leaves no copy that the totals miss. | An item and its full discount, repeated together, gave a verified day a unit too many. | Fixed: the rule also applies to the sum of the repeated rows. A copy beside an item that was really scanned twice still escapes it. |

The costs of the fixes:

- A gateway that restarts during a central loss needs control totals for a correction window. An earlier attempt was undone because fault tests expected exact days after a quick restart.
  They restart on a manual clock that has not moved, which the later rule for downtimes does not count, so they pass unchanged.
- A gateway that restarts while offline keeps its raw data until its next claim. Before, only a downtime over a release did that.
- A till that writes a row for each free item needs `writes_equal_rows`.

My first version recorded the restart only at a commit. The release at a start precedes that, and deleted raw data that a replay could need. An unrelated marked test showed it, by passing.

Two more rows, a count that omitted a lane and a row that a subtotal hid, had been called inherent and were fixed by others. Of the remaining bugs, others fixed a late replay of a cancelled sale and one needless flag. A second flag [proved necessary](second-reading-of-tests.md).

## Arguments that hold

| Limit | The two histories, or the conflict | The best rule against it, and why it fails |
|---|---|---|
| Snapshot of a gateway | A restart; or a sale, no version, and the return to the disk of before. Disk, clock and central state are equal. | The lost transaction can belong to any day of the window. Flagging the window at each restart leaves no store exact. |
| Snapshot of a relay | A start after the night; or a start, a sale with one copy, and the return to the stopped disk. | Flagging each reboot flags each night. See [the watermark](relay-watermark.md). |
| Short till outage | No shopper came; or the till could not connect. | A lower threshold moves the limit, and flags quiet spells. None finds one till of several. |
| Single late sale | Offline, nothing can be sent. Online, a version at once gives the time of one upload, and a forced release may later give its amount. | Listing every closed day as withheld leaves none complete. |
| Disk of a single aggregator | A chain that still has one node; or an old disk of a chain that grew. | A longer wait moves the limit. A refusal stops every chain of one. |
| Bounds of days from 0.3.0 | A folded 199; or 300 and a coupon of 101. A gateway that 0.4.0 has restored has no state that says which release folded its days. | Caveats on all adopted days would end the exact category history of chains that began with 0.4.0 and replaced one disk. `cluster apply` could demand `bounds_from`, which breaks their documented upgrade and protects nothing until then. This was the weakest argument here, and `cluster apply` now [sets a default](../bugs/old-bounds-need-a-setting.md). |
| Earlier Go client | It sends the bytes of a valid request for the released totals, and reads an absent field as 0. | A refusal breaks 0.4.0's `verify`. That was tried, and a narrower one is [now in place](../bugs/earlier-client-reads-zero-totals.md). |
| First day, import, downtime | The tills sold nothing more; or they did, and the gateway or the file lacks it. | Any exact answer is a guess. |
| Only copy | No basket may leave the store, and unsent sums are on one disk. | A second disk in the store is the remedy: lanes. |
| Fenced and new late sales | The 40 sales are among the adopted 60; or they are others. | Ids would decide it, and may not leave the store. |
| Silent machine that returns empty | It died; or it was cut off, confirmed a sale and died. | Refusing sales without the peer stops the store. |
| Folding | A category's exact figure, subtracted from the total, gives the rest, which can be one basket. | How wide the bounds are is a matter of the fold, and no limit. |
| Forced release, single refund | Two exact totals differ by the one transaction. | Noise or an endless wait ends exact days. That a batch's refunds have an hour and a category is a choice, which `refund_detail` offers. |
| Ids are not people | The input equals that of ten people. | Any threshold falls to more ids. |
| Confirmed receipt id | A till's conflict; or a guess with the same bytes. | One reply for both would confirm a sale that does not count. |
| Caveat of a large coupon | Two equal cells, of which one has a part outside the bounds. One must lose its bounds, or both. | A caveat on every folded cell or void ends the bounds of ordinary days. Holding the basket back shows too. |
| Majority | The silent replicas have acked a later version; or they have not. | An answer could fall back. |
| Restart before an exclusion | A's disk is current; or it is old, and A and C acked a write that B missed. | It needs a clock or a trusted disk. |
| Writes after an excluded replica returns | A is dead; or it is cut off, and will later recover an empty B alone, as the exclusion allows. | Without exclusion these two waits end, but then no survivor can restart while C is dead. That is a trade-off, and five replicas avoid it. |
| Start beside silent aggregators | They are dead; or two repairs moved the shard to them, and the starting disks are old. | See [the options](outdated-placement.md). |
| Lapsing revocation | A new chain's first start; or the loss of all that knew the revocation. | Waiting for a gateway or an operator refuses every new chain, and that holder can be old too. |

The old test of the gateway's snapshot overstated its limit. It lost sales of the current day with no flag only because its manual clock stood still; any real restart flags that day.
The new test has the cases that remain: a late sale of an ended day, and `tills_retry`.
