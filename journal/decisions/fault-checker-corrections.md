# Teaching the fault checker voids, other returns, coupons, closures, clock changes and central restores

## Problem

The checker passed 1,858 faults on a build in which independent testers (models) found over a hundred bugs. Its workload had only positive sales
and returns of one line, in fixed time zones, and it never restored a backup. A model that wrote none of the fixes added the rest, from the manual.

## Options

| Question | Options | Chosen |
|---|---|---|
| A void cancels or refunds, depending on the release | Accept either; or send only voids whose effect the record decides | The second, so gross totals stay exact: a void is in its original's batch, or follows the close of the sale's day. After a gateway's restore only the first kind is decided. |
| Negative lines end "released is at most sent" | Small coupons; or large ones with positive units | Large, because only they make a folded category negative. Units and footfall keep their bounds. Cents are bounded by the unreleased negative and positive lines. |
| A shut day forces a release, which may disclose a few shoppers | Exempt the store from the privacy checks; or shut only after a day with enough buyers | The second. Nothing is pending then. |
| Daylight saving time | Another store; or other zones for two stores | Other zones, at no cost in load. Trading hours miss the change, so late sales fill both occurrences of the repeated hour. |
| A central restore during a gateway's scenario | Model the loss of both copies; or exclude it | Excluded by a lock. The backup may precede a scenario. |

The additions draw from their own random source.

## What it detects

Each row is one short run with only that addition. With none, commit bba488e fails only `comparison`, for the total of an unfinished day.

| Addition | Build | Other violations |
|---|---|---|
| Voids | bba488e | `exactly_once` 373, `missing_sales` 32, `partition` 2, `agreement` 1: refunds are missing |
| Returns before their sale | bba488e | `partition` 4: the refund is not in its sale's cell |
| Unlinked and basket returns, voids of one unknown id | bba488e | `missing_sales` 1,013, `exactly_once` 359, `partition` 3, `agreement` 1 |
| Negative lines | bba488e | `bounds` 583; `exactly_once` 503, `gaps` 2 and `agreement` 1 after a gateway's restore |
| Closures | bba488e | `coverage` 4,016: a closure day that no store has released is complete and exact |
| Central restore | bba488e | `monotonic` and `ack_durable` 21,846 each, `coverage` 3,029 |
| Repeated hour | Planted: both occurrences share a slot | `partition` 1. An earlier run with another seed passed, probably because a till outage covered the one step that has these sales. |

It found no bug in the current build.

## Wrong guesses

Every failure on the current build was the checker's. The product's source was read to diagnose them, and for how a closure day ends a silent run.

- Two returns with the amounts of one line made the subset search attribute the wrong one. Added returns now have their own amounts, and a released sale is voided only if it has several lines.
- A closure day before a store's first sale is no `before_recording` gap.
- A settle can book a remainder back across a shut day.
- A sale that is posted late has no hour on the day that books it. Only a negative one shows the difference.
- The caveats of negative sales and refunds make a filtered total inexact, also with nothing unallocated.
- A reserve in the second occurrence of an hour leaves the first one in a comparison.
