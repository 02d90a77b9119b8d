# Builds of sums ignored the memory limit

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
