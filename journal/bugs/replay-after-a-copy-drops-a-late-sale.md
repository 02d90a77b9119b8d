# A replay after a copied directory drops a late sale of a deleted day

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** A lane confirms a late sale and stays away until its day's raw data is deleted. The gateway then starts on a copy of its running directory, and the lane's outbox restarts. The sale counts as a duplicate, and its day stays exact.
- **Cause.** The loss discarded the lanes' claims, so [each earlier line of an expected lane](first-delivery-drops-a-deleted-day.md) was taken for a repeat.
- **Wrong guess.** The suspect was log damage. That leads to an adoption, which forgets the deleted days and saves the sale.
- **Fix.** The checkpoint keeps the end of each discarded claim until the next adoption. A later line makes its deleted day a gap, as it does without a loss.
- **Cost.** One number for each lane. A lane without a claim since the last adoption keeps the earlier rule.
- **Tests.** `gateway.TestReplayAfterACopyMakesAGapOnlyOfAnUndeliveredLateSale`, `TestReplayAfterLogDamageSavesALateSaleOfADeletedDay`
