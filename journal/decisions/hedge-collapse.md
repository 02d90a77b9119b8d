# The collapse of an overloaded node without spare processors

## Problem

With `GOMAXPROCS=1` above its capacity, a cluster once failed nearly all pages and sent 15,000 hedges. The guess was the hedge after 250 ms at the barrier, which needed no token.

## Cause

The hedges were only the amplifier. At 616 pages a second on shared cores, pages spent 88 ms at the barrier and 0.9 ms in the permits' queue, and nothing was shed.
Without a spare processor, a permit's holder runs until it releases the permit, so no request ever finds it taken. The queue forms in the Go runtime, where the budget sees a backlog of 0.
So it admits everything, and the rule that stops hedges above a backlog of 100 ms never applies. The replica's goroutine waits in that same queue, barriers pass 250 ms on all nodes, and each page is hedged.
A container with a CPU quota has no spare processors either, so this was not limited to an explicit `GOMAXPROCS`.

## Decision

- Without spare processors, a request yields once after it takes a free permit. The other runnable requests then queue for the permit, where they are counted, and the replica runs between scans.
- The hedge of a slow barrier needs a token. A blocked barrier still times out after 1 s, and fails over.

Spare processors under a quota are no alternative: they exhaust it early in each period.

## Figures

`GOMAXPROCS=1 storesum bench storm-hour --days 14 --scenario steady --rate 12000 --window 6s` offers about 1,850 pages a second. One run each on an idle machine; the generator has one processor too.
The two changes were not measured separately.

| | Pages answered a second | Slowest 1% of the answers, ms |
|---|---|---|
| Before (5452120e) | 150 | 8,650 |
| After (d77f444a) | 713 | 1,070 |
