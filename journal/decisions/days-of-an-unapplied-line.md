# The days of a line that is not applied

**Problem.** A rejected, refused or dropped refund changes the day of its original, that of a voided return's sale, and that of the sale's void. Each path listed those days itself, and a tester found five that listed too few, such as [a deleted day](../bugs/rejected-late-refund-leaves-its-sale-exact.md) and [a refused post](../bugs/takeover-forgets-the-sale-of-a-refused-refund.md).

**Rule.** What a path knows decides where its days come from.

| It has | Days | Paths |
|---|---|---|
| The line | `findChangedDays`: the links of the retained original, or those kept of a deleted one | A late lane's refund, a refused post before its release |
| Only the line's day | `listRevisableDays`: two correction windows, since a void can follow a return that follows its sale | A failed save, totals that differ in their refunds, a refused refund of an unknown receipt |
| No gateway | The outbox reports a loss, whose days the gateway lists | A till's refusal |

A release still fills `original_day` and `revised_days` of a rejected entry from the same links. They are separate fields, since totals and clearings end them differently.

**Options.** One function for all paths would need the line, which a full disk cannot save, and whose original's day must not reach a version before its release. Always flagging the windows is simplest, but the gaps of a deleted day end only with a clearing, so one late refund would cost two windows for good.

**Cost.** The second window doubles the days that a failed save of a refund flags. The same totals end them.
