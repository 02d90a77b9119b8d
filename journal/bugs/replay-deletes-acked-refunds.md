# A replay deleted acked refunds that it lacked

Two independent testers (models) imported a service desk's returns into days with lanes. After a takeover, the outboxes proved those days, and a negative correction removed the returns centrally. The days were exact.

The ledger compared the evidence with the adopted footfall, and with nothing else. Control totals from tills that lack the desk had the same effect.

Evidence is now refused unless the log's refunds, before voids, can have made the adopted refunds paid. A close then reports a difference in `refund_cents`.
This check needs no mark of the import, so it also guards imports from before the upgrade. See [the rule](../decisions/acked-amounts-need-evidence.md).

Tests: `gateway.TestLanesDoNotDeleteAckedRefundsThatNoOutboxHas`, `gateway.TestTotalsOfAJournalWithoutAckedRefundsDiffer`.
