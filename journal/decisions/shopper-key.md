# Shopper hashes: a key that stays in the store, and one hash a person

## Problem

The operator's directory could derive each store's key, and `700` and `700.0` counted as two shoppers. Both fixes change hashes, and a changed hash counts a person with
a pending sale twice: five shoppers before an upgrade and the same five after it make ten.

## Options for the change of key

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Keep the old key in old stores | The leak stays, and normalizing still changes the hash of `00700`. |
| Count old hashes as anonymous | Safe, but a store that was offline loses a week of detail, and may have nothing to cover its remainder. |
| Switch at a day boundary | Refund batches and posted sales cross days. |
| Hash the old hash with the new key | Needs the old key forever, and misses respelled ids. |
| A shopper keeps the old hash while the fold holds it (chosen) | Ends by itself, and rewrites nothing. |

24 bits of a new hash identify its key. So one rule covers a return that inherits an old sale's hash, a resubmitted entry and a lost key: a hash that is neither current
nor held is anonymous. The other 40 bits suffice, since a collision only lowers a count. The key has two copies, because a `--rebuild` would otherwise make the whole log anonymous.

## Respelled ids

Counting `4.00638E+12` and its original as one would mean cutting every long id to six digits, which merges a whole loyalty scheme. Cutting at 15 digits merges sequential
ids. So exact respellings are normalized, and possibly rounded ones do not count. That costs a tenth of 16-digit numeric ids.
