# Builds of group sums ignored the memory limit

**Found by** an independent tester (a model).

**Symptom.** With 63,000 categories and `GOMEMLIMIT=512MiB`, a restart took 852 to 869 MiB. The builds of single shards had had the same bug.

**Cause.** Each worker read 64 days of every column into one dense vector, about 250 MiB.

**Fix.** It reads 4,096 columns at a time, which gives the same pages. Sharing the shard builders' semaphore would still have needed one whole vector. Smaller catalogs are built as before.

**Tests.** `sums.TestGroupOfManyCategoriesIsBuiltInParts`.
