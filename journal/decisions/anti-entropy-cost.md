# Anti-entropy by whole days was too expensive in a storm

## Problem

The design repairs a replica by sending each day that changed, whole, so that no delta log is needed. A replica asks when a peer has
been ahead of it for 8 ms. In the first storm profile, with no fault at all, `ReadDelta` took 9% of the aggregators' CPU time.
Forwarded deltas were often more than 8 ms late, and a delta of one hour and 20 late returns touches up to 21 days of 12,000 cells.

## Options

| Option | Result |
|---|---|
| Wait 250 ms before asking | Not built. When the first replica dies after forwarding to only one peer, every query would wait that long. |
| Wait long only while all peers respond | Not built. A paused peer looks responsive for 600 ms. |
| Answer from a cache of the last 64 MiB of applied deltas | Chosen. A needless fetch then costs one duplicate message. |

## Gain by itself

`storesum bench storm-hour --cells dense --days 30 --window 4s --rate 20`, alternating, on an idle 32-core machine, b84b350 against bc38cef:

| | Before | After |
|---|---|---|
| Storm CPU per replica, s | 5.92, 4.68, 5.16 | 5.33, 3.78, 4.75 |
| Drain, ms | 1,304, 980, 1,251 | 1,143, 852, 996 |

Each pair improved, by about the profile's share, but the ranges overlap, so the gain is likely and not proven.

## What it cost

A livelock. One fetch could now bring several deltas, and the second one's gap cleared the first one's request for a manifest
([protocol-simulation.md](protocol-simulation.md)).
