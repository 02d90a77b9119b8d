# A restore subtracted a deleted void a second time

- **Found by** an independent tester (a model), on real processes. A void with lines cancelled a sale of the day before. The disk was lost, and only the void's day was replayed. Checkpoint damage 35 days later lowered net sales by the void's 7,777 cents.
- **Cause.** The quarantine withholds a void without its original through `margins.Unlinked`, which a restore derived only from the log. The sums of deleted raw data had the void as an ordinary refund, so it became an excess. `--rebuild` always had this bug, and checkpoint damage gained it when the `released` file began to keep those sums.
- **Fix.** The daily sums have the optional `unlinked_voids`, from which a restore sets that margin.
- **Cost.** A restore now withholds what the quarantine withheld before it, even where accepting it was right by chance. Of 83 random runs with two faults, one changed: its total is 1,373 cents high over days that are gaps, as it is without the second fault.
- **Open.** The sums that an earlier release deleted lack the field. `refunded_earlier_cents` cannot replace it, since it includes linked voids and has no units. `gateway.TestRestoreDoesNotRefundAVoidThatAnEarlierReleaseDeleted`, expected to fail
- **Test.** `gateway.TestRestoreDoesNotRefundADeletedVoidThatALostDiskCancelled`
- **Later.** The marked test passes since [the signed balance](signed-balance.md) replaced these rules.
