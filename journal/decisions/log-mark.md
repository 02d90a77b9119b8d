# Log mark

A gateway's return to a snapshot was listed as a limit, because it equals a restart. An independent reviewer (a model) noted that this holds only offline: a connected gateway sends a heartbeat every 20 s.

Each heartbeat after the claim now carries the end of the log. The aggregator returns the last one to a hello without a mark. If it is past the log of the first start since the last claim, and its epoch is not older than the disk's, the directory counts as a copy, and the claim lists the days.

| Choice | Rejected option | Why |
|---|---|---|
| One AES block with a random part, in every heartbeat | The position, or a mark only after a change | Either times and sizes single baskets. |
| Compared with the log at the start | With the current log | Tills can extend it past the mark before the connection. |
| In one aggregator's memory | Replicated, and returned in the grant | A write to a majority for each store every 20 s. A gateway dials its replicas in a fixed order, so it usually returns to the same one. |

It costs 18 bytes a heartbeat, and 16 bytes and a map entry for each store at an aggregator.

It misses the last 20 s, an offline gateway, and a restart of that aggregator or a failover in between.
