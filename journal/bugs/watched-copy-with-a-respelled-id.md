# A watched receipt counted beside its imported copy

**Found by** an independent tester (a model), before the release.

**Symptom.** An export named a lane `POS1`, and the till's journal `1`. Thirty receipts counted twice: 80,000 cents for 50,000, on an unverified day without a gap.

**Cause.** An [earlier fix](imported-receipt-rejected-a-watched-one.md) dropped each imported candidate whose id had another lane, date or number, before the shopper and lines were compared. Two mappings need not derive the same id.

**Fix.** A candidate with the same identified shopper and lines stays. It is a duplicate if the receipt number is equal too, and otherwise a conflict. A candidate with the same number also stays if only its date or the prefix of its lane differs.

**Not chosen.** A duplicate for any equal shopper and lines: in a file without seconds, a shopper's second equal purchase in one minute would vanish.

An anonymous receipt with an unrelated lane name or number was first left open. It is now a conflict if it has the same second, as a till's is. The ids only tell receipts apart within a minute, which is where the earlier fix needed them.

**Tests.** `importer.TestWatchedCopyWithARespelledIDCountsOnce`, `importer.TestAnonymousWatchedCopyWithAnUnrelatedLaneNameCountsOnce`.
