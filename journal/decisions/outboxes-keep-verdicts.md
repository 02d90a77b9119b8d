# Outboxes keep the verdicts that depend on order

**Problem.** Whether a prompt void cancels or refunds its sale depends on the releases between the two. A successor [searched for the booking](prompt-voids-keep-their-booking.md) in the sums of the adopted cells.
That failed with 4 refunded voids among 154, and beside 12 new sales and 12 new returns, so one clean takeover flagged the day or changed its gross sales.
Whether a malformed line reuses an id or precedes its correction depends on the order of two lanes, which a replay does not repeat either.

**Rule.** The gateway appends both verdicts to the [doubts](doubts-in-outboxes.md) of each reply, as a day and a 48-bit hash. A successor merges them before the batch, and gives the line that verdict.
Its log then has the bookings of the cells, and the balance needs no rebooking.

- A verdict is never removed, apart from its age, and needs no order among gateways. Either booking of a void is a right answer, so a wrong one changes no net amount, and the search still corrects it if the net sales equal the adopted ones.
  At first the search could always override a verdict. The first random seed showed a new sale that equalled a refunded void, and took its place.
- A gateway shares its own refunds only once it has claimed an epoch. Before that, a release between the replays of two lanes refunds voids that its adoption cancels again.

| Option | Result |
|---|---|
| Save the booking at confirmation | It is not known then: the gateway decides it when both the sale and the void have arrived. |
| A field for each line in the reply and the outbox | It needs a new outbox format, and misses a void that takes effect in another lane's batch. |
| A mark or a sum for each day in the summary | It would be atomic with the cells, and serve stores without lanes. But it tells the aggregators that a refund is one whole basket. |
| Book the difference as one sum, if the net sales are equal | It does not help beside new sales and refunds, and a late sale with its return would vanish from both. |
| Only a better search | It solves the first case, and was built for replays without verdicts. The second has no unique solution. |
| Hashes in the doubts (chosen) | No outbox changes, and each lane has the verdicts of all. |

**Costs.** An outbox writes once more for each new verdict, and each batch and reply carries up to 2,048 bytes. About 200 verdicts fit, the latest first. The upgrade reads the log once more at a store with lanes.
The hashes were unkeyed at first, which [disclosed voids](../bugs/outbox-discloses-a-refunded-void.md). A lane still learns how many verdicts each day has.

**Test.** `gateway.TestRandomTakeoversKeepTheBookingOfEachVoid` has up to 120 voids, a third of them delayed, and two takeovers that each add up to 30 sales and 30 returns.
