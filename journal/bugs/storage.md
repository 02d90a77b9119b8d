# Bugs: Storage and sums

## Segment changes after checksum

**A segment that changed during a read gave a wrong sum.**

- **Found by** a model's review of the docs' stated limits.
- **Symptom.** A bit that flipped after its page was verified was decoded with no error.
- **Cause.** Pages were verified and decoded in the mapping.
- **Fix.** Directory entries, page directories, pages and span lists are copied first.
- **Cost.** One copy of each page that is read; not measured.
- **Test.** `storage.TestSegmentThatChangesDuringReadGivesNoWrongSum`

## Segments exceed map count

**A chain of 150 regions reached `vm.max_map_count` after 14 months.**

- **Found by** an independent tester (a model).
- **Symptom.** The node exited at 63,150 segments.
- **Cause.** Every shard-day was mapped for good.
- **Fix.** The newest 24,000 segments are mapped. Others are read by name, and their files are deleted only once no snapshot has them.
- **Cost.** A read of an older segment opens its file and has no prefetch; not measured. The files of sums are still all mapped.
- **Tried and rejected.** Fewer shards: stores never change shards, so existing chains would still fail.
- **Test.** `storage.TestMappingsAreBounded`, `storage.TestSnapshotKeepsMergedSegmentsReadable`

## Sum builds exceed memory limit

**Builds of sums ignored the memory limit.**

- **Found by** an independent tester (a model).
- **Symptom.** With 63,000 categories, 50 stores a shard and 4 cores, a start took 2.8 GB under a limit of 512 MiB, for a few megabytes of cells.
- **Cause.** One builder ran on each core, and each had dense matrices of stores by categories.
- **Fix.** Builders reserve their largest size from a quarter of the runtime's limit. That left one build dense, so a builder now keeps
  only the columns that are not empty, and allocates a row of hours at its first cell. With 300 stores, 63,000 categories and 500 cells a store-day,
  one build allocates 449 MiB in all, down from 3,436, and takes 5.3 s, down from 13.5 (one run, 3 cores).
- **Not built.** Rows only for the stores that have cells, or columns only for the categories that have some: neither helps a chain in which all trade.
- **Cost.** A build in which every store sells all 500 categories is 19% slower, and 28% with two detail days (50 stores, best of 9 runs).
  Large builds use fewer cores. The format is unchanged: on 40 random shards, the files equalled the dense builder's byte for byte.
  A file still has 16 bytes for each 64 stores and categories of each table, and a build holds it twice.
- **Test.** `sums.TestBuildsThatFillTheirMemoryRunOneAtATime`, `sums.TestBuildOfAFewCellsTakesLittleMemory`

## Wal trusts failed sync

**A restart after a failed fsync could lose later writes of that replica.**

- **Found by** a model, looking for the gateway log's bug elsewhere.
- **Symptom.** In a test with Linux's semantics, version 1 was durable after version 3 was synced.
- **Cause.** The failed pages stay readable but clean, so replay took them for durable, and the sync at the start did not write them.
- **Fix.** A start writes the frames of the last sync again. On a file system that refuses even that for lack of space, it starts without.
- **Cost.** One small write at a start.
- **Test.** `storage.TestRestartAfterFailedSyncLosesNoLaterWrite`
