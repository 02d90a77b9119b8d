# A lane's clock

## Problem

A lane's claims, losses and downtimes were times of its own wall clock. Independent testers (models) hid lost sales with a fast clock, a slow clock at a start, suspended relays and full outboxes.
Each left a day exact with 40% to 78% of its sales. A gateway also needs each line's confirmation time, to give a replay the same verdict.

## Rule

A lane claims only time in which it could confirm, by the gateway's clock.

- After a reply, the lane's time is that reply's plus the monotonic time since. A gateway that cannot confirm its own clock sets none, and one that no aggregator has agreed with [sets only a lane that agrees](../bugs/lane-keeps-wrong-gateway-clock.md). A relay that has had no reply takes the time from a peer that has just had one.
- A claim takes that lower bound. A confirmation also counts a forward step of the wall clock since the reply, because a suspended machine's monotonic clock stands still. Its window is longer by that step.
- What depends on the clock at a start is saved as unchecked, and corrected at the first reply, before any claim.
- A line that is confirmed before that reply gets the reply's time, and a window that is longer by the time that it may have waited. The peer gets both.
  I first left such a line without a time. But a till that appends right after its start always has one, and its verdict could still change in a replay.
- Only an explicit sign-off exceeds the gateway's clock.

## Options

| Option | Result |
|---|---|
| Limit claims at the gateway only | It flagged a partition, but not a later disk loss, whose span came from the fast clock. Simulations timed out, since they advance the lanes first. |
| Save the offset from the gateway's clock across restarts | Not built. A reboot is when the wall clock changes, so the saved offset is then the least reliable. |
| Use the unchecked wall clock for confirmations | Not built. A machine without a hardware clock boots in the past, and its valid sales would be rejected as future ones. |
| Leave a loss without an end until the first reply | Not built. A restart while the gateway is down for days would flag all of them. |
| The rule above | Chosen. |

With manual clocks, a lane that is ahead looks the same as a simulation in mid-step. So the lane only takes the gateway's time as a lower bound, and the gateway limits a claim at its next step.

## Costs

- An entry has 7 more bytes, and a relay's also its lane's id.
- A new outbox that is restarted with a corrected clock before it has reached any gateway keeps the start that the wrong clock gave it.
- A wrong clock at a start, after several starts without a gateway, makes one downtime of them all.
