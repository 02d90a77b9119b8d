# The cost of a page outside the scan

## Problem

At 1,000 pages a second, each millisecond of a page is a core. The query generator used 3 to 3.5 ms a page at 24,000 stores, on the 8 cores that it shares with the simulated stores.
All figures are from 4 cores of a busy machine, where equal work varied by up to 45%. Shares of one profile and allocations are reliable; times are not.

## Profile

`BenchmarkPollCost` (12,000 stores, 6 aggregators, 8 closed loops) has no scan and no reply. A poll takes 1.3 to 1.5 ms of the aggregators, and 0.2 ms of the client.

| Peer calls and probes: gRPC, TLS, sockets | Scheduler | Planning, on both nodes | Request JSON | HTTP | Audit log | Protocol core | Tag |
|---|---|---|---|---|---|---|---|
| About 35% | 14% | 10% | 8% | 7% | 4% | 4% | 3% |

So 5,000 polls a second take 7 of 20 cores. The system calls alone are 0.15 ms, which is the floor while a poll needs a barrier and often a peer.
A whole page at 24,000 stores adds 0.65 ms for its reply: packing 0.3, gzip 0.2 and the write 0.1.

## Each change

| Change | Before | After | Kept |
|---|---|---|---|
| Client: share expanded gap lists by their packed bytes, pool the versions, and list no codes for the whole chain (not timed apart) | 1,237 kB a page; 3.5 ms, or 0.16 of the aggregator's time in the same run | 320 kB; 1.7 ms, or 0.115 | Yes |
| Server: decode each `columns` list once, by its text | JSON decoding is 7.1% of a poll | 6.5% | No |

We expected the second to remove most of the decoding, since column names are nine tenths of a request. But the decoder validates the whole text first, and reads it again to find the list's end. The strings were the small part.

The generator also shares code lists between recorded answers, and collects less often. Neither was timed by itself.

Not tried: peer calls on the framed protocol that gateways use in place of gRPC, which is the largest share; and sending a one-store page straight to a replica of its shard.

## Extracts

Store by category over 7 days at 2,400 stores, one aggregator, in ms of its CPU. The scan and the rows are 130 to 240 of each.

| Binary | CSV | JSON | Readable CSV | Parquet | JSON with gzip |
|---|---|---|---|---|---|
| 243 | 250 | 306 | 366 | 466 | 576 |

No encoder has a hot spot, and none was changed. `Table.copyAccumulators` and `tableWriter.addSide` are a third of the engine's part; we infer page faults of fresh memory.

## The gateway's bulk ingest

We expected the added index lookups to explain the fall from 200,000 to 152,000 transactions a second. In a profile they are 18% of the time under the gateway's mutex, the fold 25%, the shopper's HMAC 11% and the category lookup 10%.
Half of the lookups' time is the cache miss in the Bloom filter, once for each of a sale's keys.
An id's derived keys now differ only in their low bits, so they share one filter word. The profile bounds that gain at 7%.

| Collector's percentage in bulk | Thousand a second | Peak, MB |
|---|---|---|
| 200, kept | 170, 155, 162 | 104 to 114 |
| 400 | 178, 165, 190 | 160 to 176 |
| 1,000 | 179, 182, 189 | 304 to 350 |

A tenth more speed is not worth half as much memory again on a store's machine. The next step is to move the HMAC and the category lookup into the parallel parse.

## The CLI

`storesum query` by region took 51 to 59 ms, where `curl` took 11 to 18: it decoded every store of `catalog.json` to find the addresses. It now decodes only the shared sections. A total took 47 and 70 ms before, and 35 and 32 after.
