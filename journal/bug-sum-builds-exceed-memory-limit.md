# Builds of sums ignored the memory limit

- **Found by** an independent tester (a model).
- **Symptom.** With 63,000 categories, 50 stores a shard and 4 cores, a start took 2.8 GB under a limit of 512 MiB. Now
  under 768 MiB.
- **Cause.** One builder ran on each core, and each has dense matrices of stores by categories.
- **Fix.** Builders reserve their size from a quarter of the runtime's limit.
- **Still open.** One build is still dense, and runs even if it alone passes the limit: about 2.5 GB for 300 stores a
  shard with 63,000 categories, by calculation. Rows only for the stores that have cells would not help a chain in which
  all trade. Sparse columns need a rewrite of the builder, which was not attempted. More shards make each build smaller.
- **Cost.** Large builds use fewer cores.
- **Test.** `sums.TestBuildsThatFillTheirMemoryRunOneAtATime`. `sums.TestBuildOfAFewCellsTakesLittleMemory` is expected
  to fail.
