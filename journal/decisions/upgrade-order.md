# The upgrade order

Later removed: the two supported releases exchange sub-queries, so any order keeps queries available.

`test/upgrade` builds 7c8327c from the history, so that the old side is the released code and not a fixture. The build takes 36 s cold and 3 s with
`-trimpath` and a warm cache; the three chains take 30 to 60 s together on a loaded machine, and 125 to 165 s on 2 of its cores.

## Sub-queries do not cross releases

The sub-query format changed, and each release refuses the other's. With six aggregators in two disjoint groups, upgrading one group first leaves no node
that can answer for the chain. I found this by reading the format page, before the test ran.

| Option | Verdict |
|---|---|
| Serve and send both formats | The releases book multi-day cells on different days and define `complete` differently, so one answer would mix both rules. It also keeps the old table layout alive. |
| Forward the whole query to a node of the other release | Does not help when neither release holds all shards. |
| Order the nodes so that every shard gets a new replica before any loses its last old one | **Chosen:** `cluster upgrade-order`. A greedy order has the property for new placements of 3 to 24 nodes. Single nodes still refuse for a while, and clients fail over. |

## The old client saw wrong complete days

JSON answers had no wrong claim. In the old Go client's answers, the test found 274 wrong claims in one run, such as
a complete day with 0 where the tills had 9,440 cents. The new `complete` relies on `posted_late`, which binary format 1 cannot carry. That format now says `partial`
for a result that has a late posting and is not exact: 0 wrong claims.

## A rare conflict on replay

Once in about 150 gateway upgrades, a replay was refused as a conflict for both transactions of one shopper. An old hash has the new key's 24-bit tag with
probability 2^-24, and was then taken for a current one; the shopper could also count twice toward the 10. At 100,000 shoppers that is 0.6% of stores. A forced collision
reproduces the refusal. The gateway now draws a key whose tag no stored hash has, which costs one more scan of the log at the upgrade.

## Wrong guesses in the test

- An old gateway does not stop at the instant of `cluster apply`: a push can still arrive. Answers are compared only at equal versions.
- With 5 baskets a day, the small store had nothing pending at its upgrade. The test now trades until sales of more than one day are pending.
