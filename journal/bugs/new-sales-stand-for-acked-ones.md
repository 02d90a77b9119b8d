# New sales stood for acked ones that a restore had lost

An independent tester (a model) restored a machine with a relay and a gateway to the night's backup at noon. The aggregators had acked 40 of the morning's 60 sales, and the afternoon had 80 more.
The day ended exact with 80: the 40 were deleted centrally.

The relay claimed the lost hours, so the day had evidence. The ledger refused evidence only if the log had fewer sales of the day than the adopted cells, and the afternoon's sales counted.

Only a sale that the adopted cells can hold counts now. That alone, the tester's suggestion, still let cancelled and withheld sales stand for lost ones, so lanes must also replay the footfall of each hourly cell.
See [the rule](../decisions/acked-amounts-need-evidence.md).

Test: `gateway.TestOtherSalesDoNotStandForAckedOnesThatAnOutboxLost`.
