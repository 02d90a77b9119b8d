# A refused direct post left its day exact

- **Found by** an independent tester (a model), by reading.
- **Symptom.** A till that was not moved to a relay got 409 for each batch. The lanes proved its days, which were exact without its sales.
- **Cause.** `commitQueue` dropped such a batch, and nothing recorded that it had arrived.
- **Fix.** Its new transactions enter the rejected list as `no_lane`. That list already has the days of a refund's original, eviction, takeover and resubmission. A lane's delivery of the same id and content resolves an entry, so a till that sends the batch again ends exact.
- **Privacy.** An entry becomes a gap at the release of its hour, so the refusal makes no version. Until then only the outboxes' doubts have its days, under the next version's number, so that no adopted version supersedes them.
- **Considered and rejected.** Marking the days like those of a failed batch: a batch that is then sent through a relay would leave a false flag. Resolving by id alone: a lane's till can use the same receipt numbers.
- **Cost.** A refusal needs a commit. Past 4 MiB of entries the oldest are evicted, and their days need control totals even if a lane delivers them. So does a day whose gap a successor has adopted.
- **Later bugs.** [A post that fails](failed-direct-post-leaves-day-exact.md), and [a takeover before the release](takeover-forgets-the-sale-of-a-refused-refund.md).
- **Tests.** `gateway.TestRefusedDirectPostFlagsItsDay` and the others in `direct_posts_test.go`; the input `direct_post` of `recovery.TestRandomFailoversEndNoDoubtWithoutEvidence`
