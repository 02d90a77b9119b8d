# How the catalog travels to and from gateways

## Problem

At commit c5e1586, each edit made every aggregator encode a whole catalog for each of its gateways at once. Renaming one of 24,000 stores sent 1.15 GB, took 18 s and refused 40 queries. Standby connections were keyed by revision, so every gateway also repeated a TLS handshake.

After a central loss, a gateway often held the only copy of the newest catalog, and could report only its number and two digests of its products.

## To the gateway

The `hello` names a header, and the aggregator sends what that header lacks. The part that all holders of a header share is encoded once. Protobuf merges concatenated encodings, so a session appends its store's part without copying it, and the transfer still resumes.

| Option for a rename | Bytes for each store | At 24,000 |
|---|---|---|
| The whole catalog | 48,000 | 1.15 GB |
| The signed header (chosen) | 680, with TLS and the welcome | 16 MB |
| Only the revision, if the store's view is unchanged | About 50 (estimated) | About 1 MB, but no gateway could hand that edit back |

- **Pacing.** The broadcast is paced, and the sessions are not. A limiter in a session's sender would delay its acks, and its gateway would time out and dial again. Pacing was not measured by itself.
- **Standby connections.** Keying them by the list of revocations would still cost 24,000 handshakes for one replaced gateway. Now only the revocation of that aggregator's certificate ends one.
- **Time zones (a wrong guess).** They first travelled with each change of the entry or the shared sections, as a small object. The benchmark's test then counted 29 kB for 23 stores, where the headers are 16 kB. The `hello` now has a digest of the zones.
- **The unsigned replica list** comes with each welcome while it differs from the signed one. Saving it would add a file that can be stale after a loss. A restarted gateway gets it from any aggregator, after at most a few seconds of backoff.
- **Product digests** remain only for unsigned catalogs. Descent alone does not replace them: a merged fork is an ancestor whose codes can mean something else. So a request needs a `hello` of the current generation.

## From the gateway

The hand-back runs before the session exists. An unknown store has no code, and no other path can then reach the core with a cell.

| Option when N gateways return with one lost header | Cost |
|---|---|
| All upload | N times the shared sections, if those have changed: 22 GB at 24,000 stores and 20,000 categories (computed) |
| One uploads, and the others wait | One slow or silent store blocks the chain |
| One more uploads each second (chosen) | One upload for each second that the first takes, for each aggregator |

The first one waits 200 ms, because a gateway can get a header from one aggregator just before its peer installs it. An adoption refuses analysts while it lasts.

The first version went to the next replica after a reset, as for any failed connection. On a link of 64 kbit/s with a reset every 15 s, 215 kB took 98 s and 3.79 times the bytes. Returning to the aggregator that has the start takes 38 s and 1.36 times.

## Measurements

`storesum bench storm-hour --preset large --days 60 --scenario rename --rate 50 --window 40s`: 23,610 connected stores of 24,000, six aggregators of four cores on one machine of 32, and 8 pages a second. The figures of c5e1586 are from 12 cores, and count the bytes between aggregators too.

| | Until every store has it | `cluster apply` | Bytes to stores | Dials | Refused or wrong | Busiest aggregator's CPU |
|---|---|---|---|---|---|---|
| c5e1586 | | 18 s | 1.15 GB | | 40 refused | 50 s in all six |
| Objects by hash, 3 runs | 4.7, 5.4, 6.2 s | 4.5, 4.7, 5.8 s | 16.0 to 16.1 MB | 0 | 0 of 1,311 | 6.3, 9.1, 9.9 s |
| The same on a quieter host, 3 runs | 3.6, 4.0, 4.8 s | 3.3, 3.6, 4.2 s | 15.9 to 16.0 MB | 0 | 0 of 1,311 | 4.9, 5.0, 5.5 s |

With 3 days of history and everything on four cores, it took 10.2 s, with 16.4 MB, no refusal, and 424 dials whose cause was not traced.

The goal of 3 s is missed, and the stores are not the cause: they finish 0.2 to 0.7 s after the command. Without any store, `cluster apply` takes 3.3 s on four cores. Of its 3.2 s of CPU, 0.8 s parse the 3.5 MB of YAML, 0.4 s encode and 0.3 s read the 8 MB catalog file, 0.3 s compile, and 0.2 s list the changes. Each is linear in the stores.

**Overlapping the command's steps.** Both YAML passes now run beside the check of the cluster's record, and only one of the six records is built. On a loaded machine without stores, that took the command from 2.8 and 3.0 s to 2.4 to 2.8 s.
Its timeline is then 0.34 s to open the directory, 0.45 to parse, 0.3 to compile, 0.2 to list the changes, 0.14 to sign, 0.35 to commit and 0.46 to save. Two guesses failed: `reflect.DeepEqual` before
formatting a change took 0.56 s against 0.12, because it walks each time zone's rules; and writing the entries' JSON by hand saved only 0.07 s.
On the idle machine, with 30 days and a 12 s window, alternating runs took 4.6, 3.2 and 3.6 s in the command before, and 4.3, 2.9 and 2.7 s after. Every store had the catalog after 4.7, 3.5 and 3.6 s before,
and 5.3, 3.6 and 3.5 s after, so the goal is still missed. The later commit also paces ingest, which may be why the stores finish later; that was not traced.

**Saving without parsing again.** The command and each aggregator parsed every store entry again for each copy of the catalog that they saved. Without that, the command took 2.3 s instead of 3.3 on a loaded machine without stores.

**Parsing the chain file while the directory opens.** On the idle machine, alternating, the command took 3.2, 1.9 and 1.9 s without that change, and 2.3, 1.9 and 1.7 s with it. Every store had the catalog after 4.1, 2.9 and 2.7 s, and after 3.3, 2.7 and 2.7 s.
So the saving without parsing made the gain, and this change's own is within the noise. The pages' p99 is 220 to 290 ms meanwhile.

**Tried and reverted: keeping the query layout when only store names change.** A profile showed a fifth of an aggregator's CPU preparing its sums again. With the layout kept, three runs took 3.9, 4.1 and 6.5 s, which is no gain. The pages' p99 was 614 to 801 ms, against 151 to 234 ms before and 104 to 144 ms after the revert. The cause was not traced. An edit of tokens or replicas keeps the layout too, and was not measured.
