# Door counts, margin and the plan: not shipped

## Problem

A store is judged by conversion, and a promotion by margin. A chain that sends neither must not pay for them, so the vector of the sums cannot grow.
Names, labels and operands were also repeated in the engine and two export files. `internal/measures` now holds them. The dashboard still has its own table.

## Door counts

A prototype ran from the gateway to the JSON API, and was dropped: it weakened a privacy check, and had the gaps listed below. Commit f149b4ce has it, as the file `door-counts.patch`.
None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do they live? | A view outside every slot set, so replication, digests and backups need no change | A measure of every cell: every page pays |
| What does a counter send? | The whole day so far, for all doors, ordered by `counted_at`. The cells are the only state. | One count for each door and hour: after a restore, one door's repeat would replace the store's total |
| What survives a restore? | The reply is 200 only after a majority has the report, and otherwise 503 | A mark on every revisable day at each adoption: one failover would make a month inexact |
| How are they read? | Scan tasks of their own read each store-day, into accumulators at the end of a record | A layer over ordinary queries, as in `estimate`: it has no pairing of days and no common snapshot |

The first end-to-end run gave 0 visitors everywhere: the function that splits a task copied only the fields that it knew.

Open: the dashboard, the feed, the relay and the fault checker lack door counts. No test covers a standby's failover or an aggregator of 0.4.0; by its code, that one refuses the view, and its sub-query replies have the wrong record size.
No cost is measured, and `visitors.ReadCost` is a guess. Long ranges will need a table in each base. One broken counter makes the chain's total null, so a large chain needs a conversion over the counted stores alone.

## Cost and discount: designed, not built

- Cost is nearly proportional to sales, so a sum of costs over any set of lines discloses their sales. It must cover exactly the lines of a released part, and so pass through the fold.
  A table computed from the log at the close does not work: its presence would say that a category is complete.
- Mirror each partition and breakdown cell in views of their own, with cost, discount, their refunds, and the sales that have a cost. Margin is null unless those equal the row's sales, and their ratio is the covered share.
- The shoppers with a discount, those with a cost, and those without one each need `k` or none in every part and cut, or a difference exposes them. Certify each table once for each of those sets.
  A part that fails keeps that measure for the day cell, and a remainder under `k` is posted late and marked.
- The log record has no free flag, so its lines need a new version, as do the fold snapshot and the outbox. A line without the fields must keep its content hash.
  The gateway has accepted and dropped both fields, so a replay of such a line must not become a conflict.
- A return without a cost takes its sale's, in proportion to units. The ledger gains the amounts, and a correction leaves only beside `k` contributors of that measure.
- The rank test needs a distinct power of two for each line in each measure.

## The plan: not built

It is the first data that the operator writes by store and day. One catalog object for each fiscal period would get replication and backup, but must not reach gateways, and its size at 24,000 stores is untested.
