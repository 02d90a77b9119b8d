# A disk kept the saved set of a shard that had left

- **Found by** the simulation, at seed 918616 of a run of 20,000.
- **Symptom.** A ready replica's disk had an in-sync set that nothing confirmed, and writes were decided outside it. No answer was wrong; that would take further faults.
- **Cause.** A node that started on an old disk ignored the sets of shards that it no longer held, and left them on the disk. The shard then moved back.
- **Fix.** Such sets are erased, and stay in memory until then.
- **Cost.** One write after such a start.
- **Test.** `replica.TestSavedSetOfADepartedShardIsErased`
