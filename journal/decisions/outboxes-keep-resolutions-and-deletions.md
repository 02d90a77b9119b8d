# Outboxes keep resolutions and deletions

**Problem.** A replay could not repeat two facts of the lost gateway: that an operator had [resolved a rejected line](../bugs/takeover-counts-resolved-rejections.md), and that a refund's [original was deleted](../bugs/takeover-applies-a-void-of-a-deleted-sale.md).
Nor could it tell a cancelled void from one [whose verdict is missing](../bugs/cancellation-stands-for-acked-refunds.md).

**Rule.** All three join the [shared verdicts](outboxes-keep-verdicts.md). Without one, a successor behaves as before.

| Verdict | Written | Effect |
|---|---|---|
| Resolved line | When an operator resolves a sale or return of a marked day | A replay rejects the line again. Delivering it again to a proven day, or resubmitting it, adds a withdrawal. |
| Deleted original | When a lane's void, or a return whose window reaches deleted data, lacks its original. Not before a claim, beside a deleted day that lacks a lane, or if the refund is reported as late. | An original that is dated up to the deletion counts as absent for that refund. |
| Complete | By a claimed gateway, for the days after its adoption | A cancellation of such a day explains no adopted refund, unless the net sales are equal. |

| Option | Result |
|---|---|
| Count a resolved line as a duplicate | No gap, but a wrong verdict would drop a confirmed sale. A rejection keeps it, and its day needs control totals anyway. |
| Share the rejection instead of the resolution | The usual repair, a corrected chain file and a resubmission, would need another resubmission after each takeover. |
| Share only the day of the deletion | A late sale of that day would count as deleted, and its void would be lost. The seconds are added to the hash instead. |
| Link by the confirmation time | It needs a field in the log, and would ignore voids whose sales are still retained. |
| A field for completeness | It would have to follow each truncation and each new token. A key among the refunded voids is dropped before them, and matches only under its secret. |

**Costs.** Each verdict is a checkpoint and a write in each outbox, so a till that names an unknown id in each void causes one for each. Those verdicts get only the bytes that the others leave.
The key of completeness changes once a day. A lane learns how many refunds lacked an original, by the day of the deletion.
A refunded void whose verdict no outbox had saved yet flags its day, if the takeover also adds sales to it.
