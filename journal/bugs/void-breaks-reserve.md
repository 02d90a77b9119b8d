# A void in the open hour posted timely sales to the next day

An independent tester (a model) gave the open hour exactly ten shoppers at a release, and then voided one sale. The nine others were posted to the next day.

A release keeps no reserve if the open hour has the shoppers for it, although a void can still cancel their sales.

| Option | Result |
|---|---|
| Never count the open hour. | Every busy store would hold back a part of its latest hour, so its comparisons would stop an hour earlier. |
| Count it only with `2k` shoppers. | Tried. It delayed cells in eight existing tests, and eleven voids still break it. |
| Book the one void that would break the reserve as a refund. | Chosen. The net is the same, and no other day changes. |

The buffer first counted those shoppers only in memory, so a void [during a release](void-during-a-release-breaks-reserve.md) or [after a restart](void-after-a-restart-breaks-reserve.md) could still cause a late posting.

Test: `gateway.TestVoidInTheOpenHourPostsNoSaleLate`.
