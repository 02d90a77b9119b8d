# An estimate comes from one batch

## Problem

An estimate composed separate queries, so a store could be in one and missing from the next, and no version described the reply.

## Options

| Option | Cost |
|---|---|
| Refuse unless every store is available | One restored store that has not reconnected would stop the chain's estimates. |
| Keep the queries, and repeat them until their versions agree | In a large chain some store releases during every request. |
| **One batch** | At most 16 queries, and no query can select the categories of another. |

The hourly estimate needs 2 queries and 2 for each of 7 days, which is exactly 16. One query for all days would exceed the row limit in a large chain.
A batch has only the union of its store lists, so it now also dates the withheld days on request.

The stock-outs choose their stores inside the batch, with `stores_of`. Their 100 categories must come from an earlier batch. If that one had lost its quorum, the list would be empty and the final batch complete.
So the final batch ranks the categories again, and counts only if it gets the ones that it has read. After five batches the request gets 503.

## Cost

The stock-outs take 11 queries instead of 5; only two of them read hours by category. A reply has every store's version, about 15 bytes a store.
