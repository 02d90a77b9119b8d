# What an announcement or a partial version may build on

## Problem

Two kinds of version have a reserved number and not the gateway's own cells: the announcement of a store with lanes, and the partial version of an upload over 64 MiB.
Both can keep the days of a replica's manifest, and both outrank every earlier version. Anti-entropy then makes the other replicas equal to them. So one replica's missing days became everyone's
([partial upload](../bugs/partial-upload-deletes-acked-days.md), [announcement](../bugs/announcement-spreads-damage.md)), and the number said nothing about the cells ([`min_versions`](../bugs/announcement-passes-min-versions.md)).

## Rule

A version builds only on the gateway's own state or a majority's. The gateway keeps the summary of the newest state that a majority may hold: the grant's, or that of the last push that was not rejected.
It builds on a manifest only if the manifest's digests sum to that summary's. Otherwise it claims again, and a grant comes only from a replica that no voter is ahead of.

| Option | Verdict |
|---|---|
| Trust a replica that has sent a grant or an ack on this connection (the former rule) | Damage can follow the ack, and partial versions never read the flag. |
| Clear that flag at a rewind, and read it for partial versions too | A replica answers `diverged` without a rewind when the push starts at 0. It also keeps trusting a report in place of checking the content. |
| A lagging replica sends no manifest | A replica need not know that it lags. Kept for unready replicas only, since it protects gateways of 0.5.0 during an upgrade. |
| Count every push as possibly saved, also a rejected one | The push that obtains the manifest is always rejected, so each part of an upload would need a claim. |
| Compare digests (chosen) | No further round trip while the replica is current. |

A rejected push can still reach the peers, since a replica forwards before it writes. If the manifest matches, the peers hold the same cells and reject it too, unless only this replica has expired one of its days.
That push was never acked, and the version that replaces it lists the differing days as withheld.

## `min_versions`

| Option | Verdict |
|---|---|
| Number an announcement below the unsent release | It needs a free number for each announcement in a row, and their count has no bound. |
| Report the content's version in answers | An aggregator of 0.5.0 reports the reserved number, so versions would fall during an upgrade. A partial version also has other cells than its base. |
| One field with the content's version | An answer reports the reserved number. A client that passes it back would get 503 from the very state that it came from, or from the next announcement. |
| `Summary.base_versions`: the last whole version and the reserved ones since (chosen) | Exact for numbers from a gateway and from an answer. It is cut at 1,024 entries, beyond which a query waits. |

## Cost

An extra claim after a push is lost between two parts of an upload, or when the gateway meets a replica that lags. The claim waits for a ready majority, as the ack would. If it is not unanimous, the store's version jumps to the next multiple of 10^9.
An announcement grows by about 4 to 9 bytes. An announcement of a 0.5.0 gateway has no `base_versions`, so it still satisfies `min_versions` early until that gateway is upgraded.

## Check

`simulation.TestPromisesHoldWithReservedVersions` gives two stores an announcement before each release, parts of 96 bytes and sales that only rise. The earlier simulation had neither kind of version.
With the digest check planted out, seed 0 loses acked sales after 1.2 simulated seconds.
