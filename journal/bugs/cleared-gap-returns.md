# A cleared gap returned

The project had noted this bug, and an independent tester (a model) reproduced both of its forms.

| Form | Cause | Fix |
|---|---|---|
| After a rebuild | An adoption applies the log again, and each transaction that entered the balance reopened its cleared day. | A clearing saves the end of the log. Only a later record reopens the day. |
| While a fenced gateway is connected | Each of its versions reported all its unacked days again. | A report omits the cells that a saved report on the same connection covers. |

A fenced gateway still repeats its whole report on a new connection, since the aggregators may have lost it, and it repeats the days of sales that it withholds. So the procedure still starts with stopping it.

Tests: `gateway.TestRebuildReopensNoClearedDay`, `uplink.TestFencedGatewayReportsOnlyItsUnackedDays`.
