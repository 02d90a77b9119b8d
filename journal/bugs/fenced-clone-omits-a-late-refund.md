# A fenced clone omits the day of a late refund

- **Found by** an independent tester (a model), while explaining the fault checker's [seed 3223](../decisions/fault-checker-operator.md#the-alarm-of-seed-3223).
- **Symptom.** A clone records a return that is dated on an earlier, released day. It then adopts the central state, and is fenced at its first push.
  Its report omits that day. The active gateway flags the window, and ends the flags once the reported days' totals agree. The return's day is then unflagged, with 0 of 30 cents of refunds.
  A replay of the whole window, as after a dead PC, would bring the return.
- **Cause.** Two rules combine.
  - `Ledger.ListWaitingDays` ignores the refunds paid of a released group without an arrival since the adoption, on the assumption that the cells have had each of the log's refunds. That is false for a clone that has recorded one.
    So the day has no changed cell, withheld amount or gap, and `getUnackedDays` omits it.
  - `ReportSecondGateway` makes only the reported days unproven. The earlier days need no evidence of their own.
- **Scope.** In a throwaway test, the report also omitted an unlinked late return, and a late void of a sale or of a return, that preceded the adoption.
  It covered late sales, and each of these inputs after the adoption, unless a clone on an empty disk rejected it as an invalid void. That test's reference mishandled voids and late postings, so only its reported ranges are evidence.
- **Tried,** each against the marked test alone. Either makes it pass. The first is the **fix**, since it needs no complete report.

  | Change | Expected cost |
  |---|---|
  | `ReportSecondGateway` calls `markWindowUnproven`, as a copy does. | Each day of the window needs totals after a second gateway. The checker already requires that. It also covers a late transaction of that window that follows the clone's last report. |
  | `ListWaitingDays` always counts refunds paid. | It may add false gaps after an ordinary old disk. |

- **Wrong guesses.** That the checker's model was too strict, and that a late sale would be the missing input.
- **Test.** `gateway.TestLateReturnOfAFencedCloneIsCountedOrFlagged` fails without the fix.
