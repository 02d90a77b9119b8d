# A chain of 150 regions reached `vm.max_map_count` after 14 months

- **Found by** an independent tester (a model).
- **Symptom.** The node exited at 63,150 segments.
- **Cause.** Every shard-day was mapped for good.
- **Fix.** The newest 24,000 segments are mapped. Others are read by name, and their files are deleted only once no snapshot has them.
- **Cost.** A read of an older segment opens its file and has no prefetch; not measured. The files of sums are still all mapped.
- **Tried and rejected.** Fewer shards: stores never change shards, so existing chains would still fail.
- **Test.** `storage.TestMappingsAreBounded`, `storage.TestSnapshotKeepsMergedSegmentsReadable`
